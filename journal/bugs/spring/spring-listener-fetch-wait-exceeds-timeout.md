# The starter's request timeout stopped a listener with its own `fetch.max.wait.ms`

- **Found by:** an independent tester of the new consumer defaults, before their release.
- **Showed:** a listener that waits 10 s for 64 KiB received nothing, because each fetch timed out after 5 s.
- **Cause:** the defaults were derived from the factory's settings, which a listener's properties override later.
- **Fix:** `VerdictConsumerFactory` derives them from each consumer's final settings.
- **Test:** `VerdictAutoConfigurationTest.derivesTheRequestTimeoutFromAListenersOwnFetchWait`. The class now reads the settings that a consumer gets, instead of the factory's.
