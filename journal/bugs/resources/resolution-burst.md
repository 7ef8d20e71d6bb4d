# A burst of resolutions took over 10 s

**Found by** the simulator: seeds 41025399 and 41022274, which both replay on release 0.2.0. Thousands of resolutions met a shard with `maxPendingRequests=128`.

**Cause.** The refused requests backed off together, and returned together. So the shard answered one queue's worth per backoff, and was idle in between.

**Fix.** Each answer of a group ends the backoff of the oldest request that it refused as `OVERLOADED` (`RetryScheduler.resendOverloadedRequest`). That keeps its queue full, at a cost of at most one
resend per answer. A shorter backoff would multiply the refusals, and a higher limit in the simulator would hide the bug. Resolutions that exceed the shard's real capacity for 10 s are still late.

The seeds' small limit, which had been raised to 128, is 32 again, as is that of the test.

**Test.** `ControllerOverloadTest.answersABurstOfResolutionsFarAboveTheQueueLimitInTime` failed first. Both seeds pass on 0.2.0 with this change and [that of the cooldowns](../cluster/slow-successor.md).

**Still open.** `answersABurstOfAThousandTimesTheQueueLimitInTime` sends 32,000 resolutions to three shards with queues of 32, over links of 5 to 6 ms. Two attempts did not get them answered in 10 s, and neither was kept:

| Build | Answers in 10 s |
|---|---|
| unchanged | 15,052 |
| each answer ends two backoffs | 18,974 |
| a key that is known to be unused is closed without a confirmation round, and holds its slot until the commit | 14,119 |

The first doubles the resends of every overloaded client. The second saves a round but holds the slot through an fsync. The default queue is 6,250 times as long.
