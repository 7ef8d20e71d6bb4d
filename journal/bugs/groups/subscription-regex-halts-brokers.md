# A subscription pattern halted each coordinator

An independent tester subscribed to `((.?){1000}){100}`. RE2/J expands nested counts without a limit and matches recursively, so the event loop's
stack overflowed. The pattern was stored first, so every successor halted too.

`PatternValidator` bounds the expanded size before anything is compiled; a seeded test compares its estimate with RE2/J's program size. A stored
offender is removed while the coordinator loads, and its member gets `INVALID_REGULAR_EXPRESSION`. Catching the overflow was rejected, because it
fails all of a group's patterns and misses the slow ones.

The same input had three more ways to stop a loop. RE2/J 1.8 did not finish compiling `(?i)\x{1c80}`, so `(?i)` now needs an ASCII pattern. Matching
against all topics now runs on a worker (`PatternResolver`), and a group has at most 100 distinct patterns. Slow patterns can still delay other
groups' patterns on that worker.

A group that 0.2 had stored with the pattern served a new consumer. Tests: `GroupLimitsTest.refusesCostlySubscriptionPattern`,
`SubscriptionPatternsTest` and `KafkaSecurityIT.matchesASubscriptionPatternOnlyWithPermittedTopics`.
