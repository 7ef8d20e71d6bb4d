# Why checkouts still waited for earlier transactions

Although slow transactions are [deferred](slow-transactions.md), waiting for earlier ones was the largest stage of nearly every tail. Part of that
was [a wrong probe](../experiments/checkout-timeline.md#decision). This entry covers the rest.

"Simulated" is one run with free computation: 5 controllers, 24 brokers, 252 partitions, 75 producers and 5,000 checkouts/s. It sampled
each partition's first blocker every 5 ms. Its percentiles count one fault per 10 s. "Small cluster" is 3 controllers, 9 brokers and 2 load
machines, all separate, at 4,500/s. There one broker touches a third of the checkouts, not 5% as among 60. Times are in ms.

## Causes

Of the wait of the slowest 2%, simulated under the storm:

| The first blocker | Storm alone | Paused shard leader | Paused broker |
|---|---|---|---|
| is younger than the deferral delay | 189 | 175 | 165 |
| is due, and waits for the next poll | 16 | 40 | 29 |
| waits for evidence, or for its entry | 11 | 72 | 45 |
| precedes a later write of its producer | 11 | 45 | 75 |
| was inherited; the partition has no leader | 0 | 0 | 10; 89 |

Lost pushes did not appear. Under the storm a deferral takes effect about 650 ms after the write, and a failover takes 450 to 700 ms.

## Options under the storm

| Simulated p50 / p99 / p99.9 | Storm alone | Paused shard leader | Paused broker |
|---|---|---|---|
| No deferral | 366 / 572 / 689 | 379 / 764 / 836 | 399 / 869 / 985 |
| Deferral as it was | 368 / 605 / 755 | 391 / 758 / 915 | 471 / 860 / 1,145 |
| With polls four times as often | 367 / 582 / 718 | 395 / 744 / 916 | 485 / 854 / 1,147 |
| ... and 55% of the delay | 656 / 1,065 / 1,267 | 879 / 1,400 / 1,680 | 825 / 1,327 / 1,622 |
| Those polls, and no delayed votes | 366 / 581 / 713 | 386 / 742 / 928 | 442 / 843 / 1,074 |
| ... and 55% of the delay | 392 / 607 / 765 | 481 / 894 / 1,170 | 519 / 961 / 1,230 |
| ... and no delay: evidence is read as soon as a reader is blocked | 765 / 1,010 / 1,203 | 784 / 1,173 / 1,435 | 811 / 1,180 / 1,414 |
| **... and twice the delay** | 367 / 573 / 689 | 379 / 735 / 805 | 404 / 887 / 995 |
| Offsets at commit for all (*computed* from the first row's decisions, plus 65 ms for its quorum round) | 399 / 501 / 663 | 406 / 616 / 859 | 404 / 689 / 956 |

- **Deferring sooner feeds back.** A held write or a delayed vote keeps its transaction open on its other partitions, where it then looks slow.
- **Delayed votes are removed.** They caused most of that feedback. Without the storm, at a simulated 20,000/s, they had improved the bystanders' p99 in a pause's first second from
  105-154 to 98-145 (two faults, two workloads), which still missed twice the calm value.
- **A delay above 300 ms is raised to 1 s.** On the small cluster, with five pauses in 44 s and alternating runs, the p99 was 1,247, 1,236 and 1,113 with
  the former delay, and 1,104, 1,146 and 1,162 with twice that. The commit p99 fell from 913-1,036 to 845-874. Without the storm deferral stays useful:
  the simulated p99 with a paused shard leader is 58 instead of 125.
- **Offsets at commit for all** is the only option with a large gain at p99. It was not built: every calm checkout would pay a quorum round, a
  second entry per write and three more messages for its positions.
- Revoking a deferral at its producer's next write, instead of holding that write, changed the p99 by -55 to +24. It is not kept.

A hot partition cannot be isolated from a failure. Each producer writes to the hottest one 4.7 times a second, so within milliseconds one
of them commits behind its own stalled transaction. The ten hottest keys have a fifth of the checkouts.

## Transactions that readers cannot pass

Let T1 be open, and T2 of the same producer have committed behind it. Flush order puts T1 before T2. Real-time order puts T2 before every T3
that begins afterwards. So no T3 is readable until T1 ends, whatever the mechanism. Either T2 waits, or T1 is aborted, or the readers wait.

| Option | Assessment |
|---|---|
| T2 waits until T1 ends | A thread that commits T2 first deadlocks, and one leaked T1 fails its producer's checkouts for a minute. A partition cannot hold a T2 that it acknowledged before the deferral. |
| Abort T1 after 1 s (3921392) | Readers waited 126 ms, or 1,019 if T1 had never been deferred. But overlapping transactions with think times of a few seconds would abort each other. |
| The producer aborts T1 when it is notified | It needs a new message, and a producer that is running and connected. Not kept. |
| **T2's commit waits for up to 5 s, and T1 is aborted after 10 s** | T2 could not be delivered before T1 anyway. An attempt of `commitRecords` gets only 1 s, because it is retried. |

Another producer's longest wait, with real processes on one machine:

| T2 commits after; T1 is open for | Before | After |
|---|---|---|
| 0.5 s; 4.5 s | 3,493 | 66, and both commit |
| 11 s; 14 s | 2,996 | 117 |
| 0.5 s; 12.5 s | 11,517 | 5,018 |
| at once; 12 s | 11,993 | 10,020 |

With 5,000 checkouts/s, of which 0.005% are flushed and abandoned for 25 s, the p99 fell from 23,151 to 2,767 on one machine, and from 21,971 to 3,367 on another.
With think times of 1 s and 4 s after a flush, and in `workloads/mixed`, none of about 99,500 checkouts each was aborted for blocking.

## Feedback in an overload

On a saturated machine (15 brokers at 10,000/s under the storm), server CPU was 431-527 µs per checkout with deferral, and 475-537 without.
The feedback came from a stalled shard instead:

| Feedback | Bound |
|---|---|
| Every transaction older than 400 ms inquired three times a second, and again at each election. | A partition inquires once the shard has decided later transactions; otherwise 320 times a second per loop, or after 5 s. In a simulated 3 s outage, inquiries fell from 81,835 to 36,444. |
| With 36 brokers and 2 shards at 54,000/s, a 1 s pause of a leader stopped its shard for 20 s. Evidence reads took 25-45% of its replicas, scans for blockers 35% of the brokers, and queued commits were aborted as blockers. | The cluster shares 16,384 deferrals. Reads are paced by their size and scans by the backlog, and a backlog's attempts are not aborted. That run was not repeated. At a third of its size neither version collapsed; the p99 over three faults was 714 before and 572 after. |

Inquiries keep their own timer. A shard does not answer one until it decides, so `RetryScheduler`'s response times do not apply, and the
same queue checks timeouts and lost producers.

A broker discarded a vote once it had seen later outcomes of the shard. But evidence reads and resent writes show outcomes without a leader. The vote was
then not repeated to the successor, and a call that had committed took up to 3.3 s. Only the decision on a later, first vote counts now.

## Result

`failures` on the small cluster, single runs of 100 s with the same seed. The later runs also contain changes to failover and to the client.

| | p99 | p99.9 | Longest |
|---|---|---|---|
| Before | 1,141 | 3,396 | 5,427 |
| Before, without deferral | 1,140 | 4,768 | 5,624 |
| No delayed votes, two runs | 1,009; 1,183 | 1,529; 1,833 | 2,271; 2,290 |
| All changes | 986 | 1,516 | 1,826 |

What remains is a paused broker's failover, which everyone behind its transactions shares. In sampled checkouts, producers resent after 450 to 550 ms,
the takeover and the vote took about 300 more, and the decision 80. Several consumers reached the new leader only after about 1 s.

Two reader stalls had been seen once each, and neither was reproduced. One of 9.1 s is the duration of a commit call, which fits a stalled attempt that readers
could not pass. In the first two runs above a few commits stalled for 5 s, and so did readers. The cause was not found, and three later runs did not have it. One of 60 s
fits the default transaction timeout, or two request timeouts of [a consumer at silent brokers](kafka-protocol.md#a-killed-broker-and-a-silent-rack).
