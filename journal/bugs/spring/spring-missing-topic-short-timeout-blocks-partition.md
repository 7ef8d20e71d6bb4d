# With a short `max.block.ms`, output for a missing topic blocks a Spring listener's partition

- **Found by:** an independent reviewer of [the fix for late acknowledgments](spring-unsuperseded-acknowledgment-skips-record.md).
- **Showed:** with `max.block.ms=1000`, the record was delivered 34 times in 30 s, and the next order never committed, in 4 of 4 runs. With the default, ten attempts apply.
- **Cause:** according to the log, the commit times out while it waits for the partition leaders, before the client reports the missing topic. The starter treats that abort as a cluster failure. The threshold was not measured.
- **Fix:** none was built, for lack of time. Counting such timeouts as attempts would skip records during an outage.
- **Test:** none. It needs a cluster's metadata responses, and the starter's unit tests have a mock producer.

Release 0.4.0 [ends this](../../decisions/spring-listener-forms.md), and replaces the tests named here.
