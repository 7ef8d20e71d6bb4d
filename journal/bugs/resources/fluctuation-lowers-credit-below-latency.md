# A fluctuation of the calls trapped a producer in refusals

- **Found by** the full-size runs of the speed work of release 0.5.0: one run of `workloads/failures-onset` had 83,771 refusals.
- **How it showed.** Some of 600 producers refused calls for 7 to 20 s after the storm's onset, while the others carried their load.
- **Cause.** [The new credit rule](../../decisions/credit-feedback.md) gave a producer that had seen a surge only the grant. On busy nodes that is 180 ms, and a commit takes 350 to 450 ms in the storm.
  Its backlog then stood, and the retries of its refusals renewed the state. Four mistakes led there:

| Mistake | Fix |
|---|---|
| The calls that a pause of the caller had delayed counted as a surge | `DemandMonitor` deducts what was due during an improbably long gap |
| A call that waited only during a surge lowered the credit for later ones, and a surge stayed in effect for another second | The usual credit returns when the surge ends, unless a call was refused |
| A backlog counted until the grant had recovered, which it never does on busy nodes | It counts for 1 s after the last wait or overload |
| The producer learned the path's latency only under a full grant | It learns it whenever its demand is usual |

- **Cost.** After a load has risen gradually beyond the capacity, the credit time can stay at up to 500 ms instead of falling to 180 ms.
- **Test:** `CongestionTest.keepsItsCreditAboveALatencyThatExceedsTheGrantDespite`, which fails without any one of the four fixes. [The experiment](../../experiments/credit-regressions.md) has the measurements and the failed attempts.
