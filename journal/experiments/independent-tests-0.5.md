# Independent tests of 0.5 after its speed work

Eight testers who had written none of the code ran real processes on 3 to 5 cores each, for 15 to 50 minutes. Three tested 8178240d, and five tested the fixes that followed.
Each find has its file in `bugs/`, and its script in [`reproductions/`](../reproductions/README.md). The loads were small, so none of this covers the brief's size.

| Part | Finds | Run without a find |
|---|---|---|
| The core | 3 in the producer's admission | Four history checks under kills, power losses, pauses, cuts and wipes. Six runs of another checker, four with TLS. |
| Clients and connectors | 5 losses in the Spring starter, and 3 bugs in `verdict-jdbc` | The libraries and three stock clients under faults. |
| The operator's tools | 2 after `recover --import-node` | An upgrade from 0.4.0 with a standby, promotions, restores, rollbacks and drains under a light load. |
| Fixes of the producer and the libraries | 4 in the starter, of which 3 were new; 1 in `cutover`, which is unchanged | 177,000 transactions with expiring sequences. |
| Fixes of the controllers | 2 new delays of elections | Four history checks, one beside 0.4.0. |
| Fixes of recoveries, backups and readers | 3 losses that the fix for compacted followers had left, and 1 new stall of `verdict consume` | Kills during catch-ups, and controllers with fast clocks. |
| Fixes of flow control | 1 loss in the starter, and 2 bugs that stay open | 570,000 transactions under faults and quotas. |
| Fixes of the limits | none | Wide transactions under faults, full budgets, and descriptors. |

No tester has tried the later fixes: 66c143de, 474c8c10, 3025c1c6, and the starter's refusal of `seekAfterError=false`.

## Earlier testers' scripts

Of 185 scripts, 77 ran on 8178240d or later, and 108 on b15847ff. 181 passed at once.

| Script | Result |
|---|---|
| `wide-transactions-deadlock-all-commits` | Three checkouts failed on shared cores. It passes after the fix for wide transactions. |
| `topic-creation-stalls-broker-with-many-users` | 48 refusals on shared cores, and three passes on idle ones. It passes after 474c8c10 too. |
| `full-disk-hangs-warm-up` | Its harness failed, which showed that [the health check had become too strict](../bugs/cluster/health-passes-without-a-broker.md). It passes now. |
| `deferred-copies-exhaust-disk-reserve` | It fails, and [is wrong](../bugs/tests/changed-tests-0.5.md). Its replacement passes. |

`cold-start-collapses` still fails. The other overload scripts, `many-producers-exhaust-heap` and `producer-epoch-wrap-disables-fencing` were not run.
1,000 fresh simulator seeds passed, on a build from before the last fixes of elections, metadata and compaction.

## An unexplained failure

In one run of the CI on 13 busy cores, `ReleasedDataIT` got exit code 4 from `verdict audit` for the data of ee0c07c. The test did not print the report, and now does.
A leader that moves during the audit would give that code, but this is a guess. 62 repetitions of that case passed, 36 of them on overloaded cores.

## Leads that nobody has run

- The key store's backlog limit now depends on the heap and the shard count. On a full disk, a small heap with many shards may stop resolutions sooner.
- With 320 native producers of wide transactions, 339 of 905 aborted as `TIMED_OUT`, against 44 of 640 before that fix, in one run each.
- `BlockingTimeouts` lowers a secondary watch's deadline without updating `firstExpiringWatch`, so a lost inquiry can delay an abort by 5 s.
- `wide-transactions-stall-event-loops` does not require any wide transaction to commit.
- The server's `RollbackGuard` counts a voter with a stalled disk as failed at once. Its waits for the metadata log and for a partition may add up.
- Offline backups may omit a compacted follower's former log.
- A quick `stop` and `start` of a plain Spring container with `stopImmediate` may drop a poll.
- kafka-clients 3.9.2 with `group.protocol=consumer` once got "memberId must not be empty".
