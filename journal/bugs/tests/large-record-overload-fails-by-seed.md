# The overload test with large records failed for one commit in six

- **Found by:** a run of that test during the bug round.
- **Showed:** `LoadSimulationTest.keepsItsGoodputUnderOverloadWithLargeRecords` failed, because a second after the overload's first had a commit p99 above 500 ms.
- **Cause:** about 6% of the seeds exceed that limit, in release 0.4.0 too. Any change of the code redraws the seeds, so one of three fixed seeds fails for 17% of the commits.
- **Fix:** only the test changed. **The product still exceeds the limit in those seeds.** The test runs seeds 1 to 200, of which at most 22 may exceed it. Every seed keeps the other assertions.
- **Cost:** the test takes about 160 s instead of 3 s.

## There was no regression

Cells are the seeds above the limit. Seeds 1 to 80 had suggested a regression, with 4 against 9.

| Seeds | Conditions | c2d25277 (release 0.4.0) | 46112e30 | dc47f003 |
|---|---|---|---|---|
| 1 to 400 | Debug logging and Java assertions | 18 | 38 | |
| 1,001 to 1,600 | Only the overload's first two seconds | 36 | 37 | |
| 2,001 to 2,600 | | 43 | 20 | |
| 3,001 to 3,300 and 4,001 to 4,300 | | | | 45 |
| All | | 97 of 1,600 (6.1%) | 95 of 1,600 (5.9%) | 45 of 600 (7.5%) |

The difference of the last column from the first is 1.2 standard errors. The seven samples vary more than binomial ones should (χ² = 21 with 6 degrees of freedom), for an unknown reason.
No run broke another assertion that it evaluated. The highest p99 of the overload's first second was 852 ms, against a limit of 1,000 ms.

**Wrong guess:** that 130c33a5 caused it, since a producer's later writes can now wait for several moves. With one move for all deferred transactions, 25 of 410 seeds failed.

## What the slow calls wait for

A second has about 55 simulated commits, so its p99 is the second slowest call. Of the 164 failures in complete runs, 147 were in the overload's second second.
In message traces of seven seeds, nearly all slow calls had begun in the first 700 ms of the overload, and were answered just after the first second's end. So they are the tail of
[the known excess at the onset](../../decisions/credits.md#two-marginal-cases). Such a call spends 300 to 600 ms in the cluster's queues, and one or more of these add to that:

- **A deferral.** The producer then asks the partitions for its final offsets, through the same queues. That took 270 ms of the 972 ms call that was traced in full. `DeferralScheduler`'s medians start at 5 ms and
  move by 1/64 per sample, so with few, large transactions they lag for seconds, and ordinary transactions count as slow.
- **The wait for credit,** of up to 230 ms. It and the credit time grow with the round trip to the gateway, which includes that gateway's queue.
- **Resent writes,** which join the same queues.

These variants of 46112e30 only locate the causes. None was committed.

| Variant | Seeds above the limit |
|---|---|
| Unchanged | 95 of 1,600 |
| No deferrals | 8 of 400 |
| Medians that move by 1/4 per sample, in the first two seconds | 12 of 454 |
| The round trip to the gateway counts as 0 | 11 of 159 |
| No resend of voting writes after a timeout | 16 of 164 |
| No deferrals, no round trip and no resends | 0 of 184 |

No single cause explains the failures: without any deferral, three seeds would still fail for 6% of the commits. Each of the three mechanisms serves a fault, so a fix belongs to the redesign of the credit rule.

## The replacement's sensitivity

If a fraction p of the seeds exceeds the limit, three seeds fail with the probability 1 − (1 − p)³. The replacement fails with P(X > 22), where X is binomial with n = 200.

| p | 6% (release 0.4.0) | 7% | 8% | 9% | 10% | 12% | 15% | 20% |
|---|---|---|---|---|---|---|---|---|
| Three seeds | 17% | 20% | 22% | 25% | 27% | 32% | 39% | 49% |
| The replacement | 0.2% | 1.3% | 5% | 13% | 27% | 62% | 94% | 99.9% |

From 10% on, the replacement detects a regression at least as often. Below that it fails less often, as any test must that passes reliably at 6%; the three seeds failed there hardly more often than without a regression.
A limit of 20 seeds would move that point to 9%, but would fail for 4% of the commits at 7%, which the measurements do not exclude.

## The independent check

A reviewer planted regressions in the credit rule. Both tests caught 15% and 50% more earned credit, and neither can tell smaller changes from chance. The replacement is weaker below a share of 10% of failing seeds.
On the reviewer's advice, at most 5 seeds may exceed 500 ms after the overload's first two seconds, and each seed's later seconds are bounded. That bound is 1,500 ms instead of the proposed 1,000 ms, because release 0.4.0 has reached 960 ms within 80 seeds.

## After the new credit rule

With [that rule](../../decisions/credit-feedback.md), 7 of the 200 seeds exceed 500 ms after the first second, and 1 after the second. The original limit, which includes the onset, is missed by 15 seeds instead of a third.
A strict test of three seeds would therefore still fail for one commit in five, so the test keeps its 200 seeds and its limits.
