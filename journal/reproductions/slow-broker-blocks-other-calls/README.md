# A slow broker delays and refuses the calls for a healthy one

**Promise:** L6, and docs/client-guide.md, Overload: "A saturated broker delays and refuses only the `commitRecords` calls that need it".

**Trigger:** one producer commits 100 records/s of 100 kB to a topic on one broker, and 300 records/s of 1 byte to a topic on another.
The first broker then runs for only 4 ms in every 600 ms. Both topics have one replica, so no leadership can move.

**Cause, by reading:** the slow broker's charges also count in the total account. They are most of the producer's bytes, so they exhaust it.
`ProducerCredits.findShortage` then returns the total account for every call, and `AdmissionQueue.trySkipEntry` lets none overtake.
Since 5b9496a9, a producer whose rate has not risen waits up to 5 s before it refuses.

**Expected:** none of the 4,200 calls to the healthy broker is refused or takes over 1 s.

| Client | Refusals | Calls over 1 s | Longest call |
|---|---|---|---|
| 42a0f986 | 3,192 and 3,560 | 666 and 666 | 3.8 and 4.6 s |
| 0.4.0 (`CLIENT_HOME`) | 3,065 | 52 | 1.2 s |
| 42a0f986, one producer per topic (`CONTROL=1`) | 0 | 0 | 21 ms |

The refusals are thus older than 5b9496a9, and the delay is longer with it.
