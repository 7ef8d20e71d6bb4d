# Back pressure for Kafka's producers

## Problem

Kafka's producers hold no credit, and each keeps five requests in flight. Enough of them filled a broker's queues, so its grant fell, and the native producers were refused.
Beyond 16 MiB in flight, [their pacing](commit-priority.md) ended too.

## Decision

Each event loop has a `ProduceWindow`, which spends credit on their behalf. A Produce request beyond it waits, and its connection is not read meanwhile, as under a quota.

| The window is | While |
|---|---|
| 512 KiB | a loop of the node has over 4 MiB of paced writes |
| 512 KiB, plus a quarter of the credit time of the answered bytes | otherwise. The credit time is the least grant of the requested partitions |
| A quarter of `WRITES`, divided among the loops | always, at most. Half of that budget would lower the grant to its minimum |

**No connection falls below about 512 KiB/s.** A default Java producer buffers 32 MiB, and drops a record after 120 s. So a request waits at most its size at 1 MiB/s, and then starts anyway.
Only such a response has a throttle time, of the same length. With enough producers, that floor exceeds the paced rate, and then only a quota protects the commits.

| Option | Why not |
|---|---|
| No window at full credit | A burst of 36 MB passed before the partition's loop had queued any of it |
| A retriable refusal | The records have already been transferred, and would be again |
| A pause per request that follows the grant | Collections keep the grants reduced at half the peak, so a broker that only ingests would be idle |
| A queue on the partition's loop | It would hold copies of all five requests, and one producer's timeout would release its partition's whole queue |
| A throttle time for every wait | The client would pause although the window is open again |
| Delaying requests with `acks=0` | Their producer may close, which discarded the waiting requests [before release 0.5.0](../bugs/kafka-clients/acks0-records-lost-at-close.md). It also gets no throttle time |

## Measurements

One controller, one broker and the clients shared three cores, on JDK 25 without a warm-up. 16 default Java producers sent records of 15 KB as fast as they could.
A native producer committed 2,000 calls per second. The runs alternated and measured 7 s each. The other build was the same, except that no request waited. No stock record failed in any run.

| | Without the window | With it |
|---|---|---|
| Commit p50, ms | 122, 103, 134 | 7, 9, 11 |
| Commit p99, ms | 427, 1,087, 440 | 31, 40, 38 |
| Refused calls of 14,000 | 0, 1,282, 14 | 0, 0, 0 |
| Stock rate beside the commits, MB/s | 127, 42, 122 | 44, 21, 27 |
| Stock rate without commits, MB/s | 74, 138 | 197, 203 |

The stock rate beside commits falls to the paced rate, as intended. The disk was shared with other work, so the last row shows only that the window costs nothing there.
Those runs had no window at full credit.

One run of the final design lasted 100 s, with 48 such producers. They wrote 96 MB/s without a failed record, and all 200,000 calls committed, with a p50 of 5 ms and a p99 of 73 ms.
Each producer stayed above the floor, so only `ProduceWindowTest` covers that. librdkafka was not measured.

**Tests:** `StockBackPressureTest`. Its first version passed without the window, because a simulated client does not pipeline.
