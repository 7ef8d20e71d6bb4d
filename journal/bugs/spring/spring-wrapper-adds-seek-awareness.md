# The starter's wrapper made every listener `ConsumerSeekAware`

- **Found by:** an independent reviewer of [the fix for late acknowledgments](spring-stale-acknowledgment-commits-aborted-offset.md), which caused it.
- **Showed:** only in the source and a unit test. For such a listener, a container calls `position` at each assignment, which can block on an offline partition without a committed offset.
- **Cause:** the wrapper extended Spring's `AbstractDelegatingMessageListenerAdapter`.
- **Fix:** a wrapper implements that interface only if its delegate does.
- **Test:** `AttemptListenersTest.addsNoSeekAwareness`.
