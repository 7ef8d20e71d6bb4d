# A burst of resolutions took over 10 s

**Found by** the simulator: seeds 41025399 and 41022274, which both replay on release 0.2.0. Thousands of resolutions met a shard with `maxPendingRequests=128`.

**Cause.** The refused requests backed off together, and returned together. So the shard answered one queue's worth per backoff, and was idle in between.

**Fix.** Each answer of a group ends the backoff of the oldest request that it refused as `OVERLOADED` (`RetryScheduler.resendOverloadedRequest`). That keeps its queue full, at a cost of at most one
resend per answer. A shorter backoff would multiply the refusals, and a higher limit in the simulator would hide the bug. Resolutions that exceed the shard's real capacity for 10 s are still late.

The seeds' small limit, which had been raised to 128, is 32 again, as is that of the test.

**Test.** `ControllerOverloadTest.answersABurstOfResolutionsFarAboveTheQueueLimitInTime` failed first. Both seeds pass on 0.2.0 with this change and [that of the cooldowns](../cluster/slow-successor.md).
