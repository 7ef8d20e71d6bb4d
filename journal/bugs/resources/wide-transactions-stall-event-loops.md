# Hundreds of wide transactions stalled a broker, and checkouts failed

- **Found by:** the developer, while verifying [the fix of their deadlock](wide-transactions-deadlock-all-commits.md).
- **Showed:** 320 stock producers wrote to 2,000 partitions each, on three shared cores. Checkouts were `UNKNOWN` with `NO_QUORUM`. The controller logged "no heartbeat for 3033 ms", and all partitions counted as offline.
- **Cause:** `TransactionMonitor` checked each pair of a transaction and a partition every 200 ms, and all due pairs in one run. That was 250,000 per event loop, of which each inquired every second.
  In a flight recording it took 48% of the samples, in timer runs during which the loop sent no heartbeat. The entries with the remaining timeout, which had been a suspect, took 3%.
- **Fix:**
  - Four watches per transaction and event loop are primary. The others are neither checked nor inquire (`SecondaryWatches`), and the first outcome that arrives goes to all of them.
    The primary ones abort at the earliest deadline, confirm an inherited transaction for all, and are replaced when they are deposed or cut off. Every partition still logs its remaining timeout. No message changed.
  - A run pauses for 1 ms after 16,384 checks, which also covers very many narrow transactions.
  - Two further scans of all pairs are skipped: `TimeoutSuspender`'s without an outage, which took 6%, and the search for blockers in a partition without a native transaction, which took 21% once the monitor was fixed.
- **Result:** one run each of `journal/reproductions/wide-transactions-stall-event-loops`.

  | Version | Checkouts that failed, of 1,800 | Slowest checkout | Wide commits in 90 s | Broker |
  |---|---|---|---|---|
  | Before | 14 | 5.8 s | 203 | demoted as unresponsive |
  | After | 0 | 2.4 s | 469 | healthy |

- **A wrong guess:** the tester's script with 320 producers still had failed checkouts, although the nodes logged no fault. Its checkouts share a JVM with 640 busy threads and a serial collector, and in one interval of 10 s only 29 of 200 ended.
  The new script gives them their own process.
- **Rejected on paper:** logging the remaining timeout only in the primary partitions. If those were offline, a replica that had caught up late would restart the timeout.
- **Cost:** a new leader confirms a wide open transaction up to 1 s later, which delays only its queries for the latest offset. If all four primary partitions are cut off, a lost producer is noticed up to 2 s after the last of them was.
- **Limit:** wide native transactions still cause the search for blockers, whose bound is per partition. They were not run at this size. A transaction with at most four partitions on each event loop still inquires from all of them.
- **Tests:** `WideTransactionTest`. No test reaches the pause after 16,384 checks.
