# Many producers on many partitions exhausted every broker's heap

- **Showed:** 4,000 producers wrote to 1,500 partitions on three brokers with 384 MiB heaps. After about two minutes they exited with `OutOfMemoryError`.
- **Cause:** each replica keeps a slot per producer, and nothing related their number to the heap. The tables also doubled, all at about the same time, and never shrank.
- **Fix:** a leader refuses a producer's first write once its replica set's [share of a quarter of the heap](../../decisions/memory-budgets.md) is used. A table grows by a quarter and shrinks,
  so a slot takes at most 50 bytes while it grows, where it took up to 85. Without that, 600 producers on 2,000 partitions would not have fit into 384 MiB.
- **What failed:** the first refusal was `OVERLOADED`, which a producer retries until its call times out. No node exited, but the refused transactions stayed open in their other partitions and
  their resends saturated the load generator. So `TOO_MANY_PRODUCERS` now fails the call at once, and for 10 s the producer refuses that leader's other new partitions by itself.

  | At the limit, one run each on 4 cores | Commits/s | Commit p99 | Pending calls |
  |---|---|---|---|
  | `OVERLOADED` | 100 to 350 | 9.2 s | 7,000 to 14,000 |
  | `TOO_MANY_PRODUCERS` | 1,200 to 1,900 | 0.5 to 1.4 s | 1,100 to 2,500 |

  At the limit of 1.4 million slots, a broker had 199 MB live, of which 78 MB were `long[]`.
- **Open:** the state still grows with producers × partitions. If a fleet that is far too large starts at once, no producer gets all its partitions, and few transactions commit:
  under 1% in a simulation of 10,000 producers on 1,500 partitions. A closed producer's slots are freed by a sweep every five minutes, even at the limit. A client of 0.3.0 gets `OVERLOADED`.
- **Tests:** `PartitionMemoryTest`, `SequenceBudgetTest`, `SequenceTableTest`; planted bug `sequence-budget-ignores-followers`.
