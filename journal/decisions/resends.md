# When to resend

## Problem

A commit's one answer does not say which of its messages is late, so each timeout resent all three writes, through the gateway, and suspended
their direct connections. Timeouts came after 0.25, 0.75 and 1.75 s, and a shard's election resent the writes once more. TCP loses nothing without
a route change, except at a full buffer. So a stall multiplied the load of a cluster that was already behind.

## Options

| Option | Assessment |
|---|---|
| Resend only the oldest request of a silent shard | Does nothing when a rack fails, since the shards still answer. Not built |
| Probe at the first timeout, and resend at the second | Triples the cost of a single loss. Not built |
| A token bucket for timeouts and short backoffs (`ResendBudget`) | **Chosen.** A single loss is still repaired after 250 ms |
| After an election, ask the new leader for each status | One message instead of three, but a commit then lacks its offsets. Not built |
| After an election, rely on the brokers' repeated votes | **Chosen.** They keep a decided vote until the shard has made later progress, because its answer may have been lost |

Before the budget covered refusals, a broker that answered `OVERLOADED` caused up to 129,000 duplicate writes per second; afterwards 13,000 (means of 1 and 2 s).
A gateway forwards nothing to a shard without a quorum, and a restarted former leader is no route change until it announces itself.

## Results

3 controllers and 9 brokers of 2 cores on separate machines, at 5,000/s. Single runs in milliseconds; the builds also differ in their servers.

| Case | ee0c07c | 3629122 | 566aad4 |
|---|---|---|---|
| `handover`: new leaders seen; last answer | 217; 255 | 443; 1,532 | 687; 877, and 335; 508 |
| Its refusals | 107,621, so half as many calls were pending | 0 | 0 |
| `quorum-loss`: last answer; `UNKNOWN` answers to resolve | 1,570; 7,385 | 1,858; 11,792 | 1,524; 11,325 |
| `elections`: p99 | | | 643 |
| `failures`, 70 s: p99; p99.9 | | | 961; 1,319 |
| Longest after a shard leader's kill; pause | | | 541; 528 |
| After a broker's kill; pause | | | 264; 508 |
| After a rack's kill; a site's | | | 733; 1,589 |

566aad4 refused nothing and had no `UNKNOWN`, except in `quorum-loss`. There the election ended 0.3 s after the majority returned, and the rest passed while one event
loop, which led all six groups, decided the backlog with a cold follower. In the slowest 1% of `failures`, write and vote resends took 88 ms each, which includes the failure's detection.

## A call that is nearly over

Refusals can hold a partition's writes for seconds, and that wait counts as a response time. The commit request that followed then had a timeout of up to 5 s, beyond the end of its call,
so one lost request ended in `UNKNOWN`. `TransactionTest.keepsFlushOrderThroughErrorsLossAndResets` failed that way with 10 of 200 seeds. A commit request's timeout is now at most half of
its call's remaining time, but at least 1 s, and all 200 pass. The budget still applies.

## Writes that are still in transit

On a slow uplink, timeouts queued further copies of a large record behind the first. With a transfer of 3 s the commit then depended on whether the change of gateway preceded the first timeout, by a few milliseconds.
While more than 256 KiB are unacknowledged and only the standby has answered a probe, a timeout now resends nothing. The change of gateway still sends one copy. Avoiding that needs the socket's
count of acknowledged bytes, which neither NIO nor the simulator offers, or progress reports from a gateway that holds a partial frame. Neither was built.

## Cold starts

With a burst of 3 and 4 tokens per second, a cold cluster that was offered about 500 checkouts/s still got 4,000 to 5,000 writes/s through its gateways, and completed fewer than 100.
A healthy connection was suspended until its ping returned, which diverted all its writes, and 150 producers changed their gateways up to 74 times a second.
Now the burst is 2 and the rate 1 per second, a connection is suspended only when its ping fails, and for 5 s after a change of gateway another needs a margin of 1 s.
The worst p99 of the first 8 s fell from between 6 s and failure to 6 to 8 s, and with the servers' later changes to 3.8 s in one run. ee0c07c has 1.7 to 4.2 s.

## Long stalls

The first version resent every request older than 3.3 s at each timeout, through the gateway. It also counted a withheld resend as a real one, so
the timeout never learned of responses above 1 s. Now such a resend happens once per 3.3 s, and uses the direct connection if that has answered since.

`storm` at 8,000/s on 3 controllers and 15 brokers, with every broker's fsync stalled for 4 s, on the same two machines. The later build also demotes fewer brokers.

| Commit | Checkout p99 | `UNKNOWN` | Partition leader changes |
|---|---|---|---|
| 566aad4 | 10.4 and 19.6 s | 718 and 12,473 | 686 and 923 |
| 33ab521 | 7.4 and 9.8 s | 0 and 590 | 168 and 237 |

With a stall of 10 s and the final admission rules, refusals began after 4.2 s, and the backlog was gone 13 to 16 s after the stall. Neither of two runs failed a checkout or its check.

Two costs remain. Writes that brokers refuse are repeated once a second, which was three times the normal rate in that stall.
And a gateway's demotion makes its producers resend everything, even if only its disk is slow.
