# A closed key's answer became `EXPIRED`

- **Found by:** an independent tester of the core.
- **Showed:** a key was closed after the resolve window, but within the key retention. The handle of its aborted commit got `EXPIRED` at once, and so did every request with its creation time after the retention.
- **Cause:** the key horizon admitted the closure, but the closure stored only the later handle horizon.
- **Fix:** it stores both, and a request or handle with a creation time is compared with the key horizon. Rejected: storing only that one, since a handle without a creation time may follow an older commit of its key.
- **Second fix:** the margin for clock drift grows to an hour, so with a shorter resolve window it overtook a key that was closed late. A closure with a creation time now stores the earliest one that it would have admitted.
  Rejected: the same for a closure without one, which may follow an expired commit, so that drift alone would report that commit as `ABORTED`.
- **Cost:** with a key retention, a log record and a key record of cluster version 3, and two more numbers per closed key.
- **Limit:** keys that were closed below that version keep the former behaviour. A key that was closed late without its creation time can later get `EXPIRED` with it. So can any closed key [after outages](outage-ages-keys.md).
- **Test:** `KeyHorizonTest`: `keyClosedAfterTheResolveWindowStaysClosed`, `keyClosedAtTheEndOfItsRetentionStaysClosed`.
