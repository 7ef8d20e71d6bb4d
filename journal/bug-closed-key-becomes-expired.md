# A closed key's answer became `EXPIRED`

- **Found by:** an independent tester of the core.
- **Showed:** a key was closed after the resolve window, but within the key retention. The handle of its aborted commit got `EXPIRED` at once, and so did every request with its creation time after the retention.
- **Cause:** the key horizon admitted the closure, but the closure stored only the later handle horizon.
- **Fix:** it stores both, and a request or handle with a creation time is compared with the key horizon. Rejected: storing only that one, since a handle without a creation time may follow an older commit of its key.
- **Cost:** with a key retention, a log record and a key record of cluster version 3, and one more number per closed key.
- **Limit:** keys that were closed below that version keep the former behaviour. The margin for clock drift grows to an hour, so with a resolve window below that, a key that was closed in the last hour of its retention can still get `EXPIRED`.
- **Test:** `KeyHorizonTest.keyClosedAfterTheResolveWindowStaysClosed`.
