# A broker's failure aborts the attempts that wait for it

## Problem

Among 60 brokers, a failure touches 5% of the checkouts. But those stay open on their other partitions until a successor votes, and at 60 writes per second and partition
nearly every partition has such a blocker within 200 ms. On 81 machines under `failures`, `earlier_transactions` was 660 ms of the slowest 1%.
[Deferral](waiting-for-earlier-transactions.md) does not help under jitter, because it takes as many hops as the failover.

## Options

Hops count from the moment at which the controllers have both witnesses' reports. Only the chosen option was built, so the others are arithmetic.

| Option | The other partitions are released after | Assessment |
|---|---|---|
| Wait for the resent write, with an [early fence](appointed-leaders.md#fencing-before-the-appointment-commits) | 11 hops | The previous state; 13 without that fence |
| Also announce the proposal to the producers, and append before the term's first entry commits | 9 | It needs a provisional route in every gateway and producer, and a second state of the write path |
| The producer aborts when it sees the new route | 9 | |
| The other partitions abort when the metadata shows the failure | 7 | The retry starts 4 hops later than a resend |
| **The shard aborts when its own controller detects the failure** | 3 | Every controller already runs the detector. The answer reaches the producer together with the new route, so the retry is no later than a resend |

[An earlier abort of stragglers](abort-the-blocker.md) used a delay after the first vote, and lost under jitter. This one has no timer, and does nothing without a demotion or an exit.

## Design

- Only the first attempt of `commitRecords` is marked (`RetriableWrite`), since only that call retries by itself. An abort is always safe: the first decision wins.
- Only part 0 carries the commit request, and that may be the missing part. So each vote also names the partition of part 0 and the return address, which adds about 4 bytes.
  A tagged field on each write would have cost five allocations.
- The answer omits `WritesAcknowledged`. After that message a producer would resend a bare commit request.
- The shard scans twice: at the detection, and at the next metadata change. No producer knows the successors before that.
- The tally stays, and a later vote is answered like an inquiry. Without that, a write that arrived after the abort stayed open for 400 to 600 ms, and one fault's longest checkout was 1,245 instead of 1,013 ms.
- It is off while more than a ninth of the brokers have failed, and so in small clusters and after a zone's loss. Most checkouts then wait for a failed broker themselves.

## Results

`StormModel` with 60 brokers, 6,000 checkouts/s and the storm's jitter, without fsync stalls. Each seed pauses four brokers. The figures are the mean over its faults of the bystanders' p97 in the 3 s around a fault, in ms. A calm p97 is about 390.

| Seed | Early fence only | One scan | Two scans | And the answers to later votes |
|---|---|---|---|---|
| 1 | 563 | 433 | | |
| 2 | 623 | 482 | 447 | 430 |
| 3 | 561 | 457 | 429 | |

## Costs

- A retried attempt takes a new position. So a failure can now reorder the concurrent `commitRecords` calls of one producer, which the guarantees always allowed.
- A producer whose gateway is the failed broker learns of the abort only through its standby. If its attempt needs that broker too, the checkout takes about 200 ms longer than before.
  That raised the longest checkout of seed 2's faults from a mean of 873 to 939 ms.
- Transactions that flush before they end, such as the workload's 1% of aborts, still hold back their partitions' readers.
