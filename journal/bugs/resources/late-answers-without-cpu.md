# Commit calls take over 10 s on a saturated machine (open)

- **Found by:** the benchmarks of 0.2.0. It recurred in two of three runs of `elections` at 48e58456, whose host withheld 23 to 35% of the CPU ([figures](../../experiments/cost-of-the-fixes.md)).
- **Shows:** `UNKNOWN` arrives late, such as after 10.5 s.
- **Cause, inferred:** the producer ends a call after 9 s without any node, so its own threads or their callbacks were delayed by over 1 s. The runs were not profiled.
- **Tried:** [exempting the timer](../../decisions/overload.md#late-calls-on-a-supplied-loop) from the event loop's budget, and `CallWatchdog`, which ends overdue calls on other threads after 9.2 s.
  Both are kept, and cover a blocked or busy loop. No code can return from a process that gets no CPU. A shorter default timeout would only widen the margin, and cause more `UNKNOWN` answers.
- **Test:** `StarvedProducerTest` models the starvation as one pause. It is a limit, since [an independent review](../../experiments/review-of-unfixable-issues.md) found no fix either.
