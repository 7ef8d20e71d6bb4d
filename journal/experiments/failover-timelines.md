# Where a failover's time goes with Kafka's real consumer

The simulated runs have 5 controllers, 15 brokers, 90 partitions, 1,200 checkouts/s through gateways, three `StockConsumer`s, and the storm's delays and fsync stalls.
Computation is free, so they show only the protocol's waits. Each fault is followed for 10 s. Figures are checkout latencies in ms, over the faults of one seed.

| Fault | p99 | p99.9 | Longest |
|---|---|---|---|
| Paused broker, at the start of release 0.4's work | 927 | 1,155 | 1,472 |
| The same with the new detector and batched votes | 773 | 1,038 | 1,437 |
| Killed broker | 624 | 749 | 894 |
| Paused controller | 598 | 710 | 787 |
| Killed controller | 537 | 620 | 714 |
| All controller groups deposed every 3 s, at 600/s | 647 | 797 | 921 |

So the protocol meets 800 and 1,200 ms, and whatever a real run adds is CPU time. The same holds for a 3 s handover: without jitter, its last answer comes 50 ms after the stall.

A paused broker is the slowest case. Its partitions serve after about 500 ms: 250 to detect it, 90 to commit and publish the appointment, and two rounds of 80 for the fence and the term's first entry.
A resent write then needs a whole commit.

## Tried, without a gain

A follower that learns of an appointment sent its `FenceResponse` unasked, to save a hop. Over 13 kills and 15 pauses without fsync stalls, the mean time until the partitions served went from 302 to 285 ms, and from 430 to 435 ms.
The likely reason is that the follower often learns of the appointment later than the appointee. It was not kept.

## Not built

- An appointee could inquire about the open transactions during its takeover, and replicate the resent writes together with the term's first entry. Each would save one round of 80 ms.
- After a kill, a consumer's first metadata request is held only if that broker's loop had a connection to the killed one. Otherwise the answer is stale, and the Java client backs off for 100 ms to 1 s,
  depending on how many of its earlier answers changed nothing. With 24 lightly loaded brokers, the longest deliveries after two kills took 1.3 and 1.6 s although commits took under 0.6 s. That backoff is the likely cause; those two were not traced.

## Real processes

**A silent rack.** 3 controllers and 9 brokers on 4 shared cores, 300 checkouts/s, jitter, and 8 stock consumers. Each rack was cut off for 6 s in turn, in one run per version.
The longest checkouts took 2,933, 7,176 and 2,130 ms at af727b55, and 2,998, 1,892 and 2,007 ms with the new detector and the complete refresh. The second version refused 135 calls at the first fault.

**The stand-in at 74069c1a,** one run each. The virtual CPUs waited 807 s and 602 s for the host, so these are no figures for the targets.

| Workload | Result |
|---|---|
| `failures`, 100 s | p99 7,959 ms and p99.9 13,459 ms, with 4.2 million refusals and no `UNKNOWN`. The slowest checkouts waited in the application, mostly in the first 50 s. After the last five faults, the worst second's p99 was 1.0 to 1.9 s. Paused brokers were demoted after 245 to 288 ms, and no healthy one was. |
| `handover`, 40 s | The last answer came 3.1 s after the stall, with 9.7 million refusals and 4,341 failed checkouts. Three brokers were demoted although they answered, and one as silent. |

Both passed their history check. Whether the slow draining of the backlog came from the host or from the credits is unknown.

## After the early fence and the withdrawn attempts

**A pause in the storm,** on real processes with 9 brokers at 1,200/s, in ms after the injection. Each cell is the range of three faults.

| Step | Sequential hops | Done after |
|---|---|---|
| Both peers report the silence | | 171 to 221 |
| The metadata leader proposes the successors; [the shards abort](../decisions/withdrawn-attempts.md) what waits | 1 | 189 to 270 |
| The successors have [fenced](../decisions/appointed-leaders.md#fencing-before-the-appointment-commits), and have the committed appointment | 3 | 310 to 458 |
| They serve | 2 | 414 to 554 |
| The Java consumers fetch from them | 2 to 3 | 515 to 732 |

A resent write then needs six more hops and a fetch. With a hop of 40 ms, the floor of this design is about 190 + 13 × 40 = 710 ms after the fault for a checkout that needs the broker, and 190 + 5 × 40 = 390 ms for the others.
An fsync stall on either remaining disk adds up to 300 ms to about a quarter of the failovers. No protocol avoids that while two of three replicas must sync.

**Without the storm,** with 5 controllers, 6 brokers and the load on 4 cores, at 1,000/s. The longest checkouts of one run, in ms:

| Consumer | First kill | First pause | Later pause | Later kill | Silent site | A site loses power |
|---|---|---|---|---|---|---|
| Java | 725 | 514 | 389 | 216 | 614 | 541 |
| librdkafka 2.14, three consumers | 737 to 990 | 582 to 779 | 621 to 737 | 668 to 732 | 741 to 782 | 857 to 943 |

- A process's first failover is slower, because each broker loads about 50 classes and interprets that code. The warm-up contains no failover.
- librdkafka pauses a partition for 500 ms after the error that prompts its refresh. It used to get a second one when a paused broker was declared down, and then took 770 to 1,740 ms after a silent site.
  By its source it might accept a leader hint for a partition that it did not request, which would avoid the error. That was not tried, since the protocol does not allow it.
- In 32 simulated isolations, four of 192 Java consumers waited until the end. All their leaders were in the silent rack, after earlier failovers. No other broker has a connection to such a consumer.
  A new topic's leaders now alternate between the racks without a period, so that no range or round-robin assignment starts like that.

**The outdated answer after a kill** is confirmed. With 30 simulated brokers, commits took about 25 ms and deliveries up to 396 ms, because the consumer's first refresh reached a broker that had no connection to the killed one.
Such a refresh, which no recent change explains, now waits for the next change or 100 ms. Over eight kills, the mean of the longest checkouts fell from 111 to 54 ms. Over four kills that each followed a pause by 3 s, it was 196 ms before and 212 ms after; that was not traced.
The price is that an unexplained refresh without a failure delays one connection's next fetch by 100 ms. A consumer that loses its bootstrap connection too still backs off by itself.

## A returning zone

A site with one controller and two of six brokers was cut off for 13 s, three times per run, at 3,500/s. The returning nodes had a core of their own. The calm p99 was 13 to 30 ms.

| A voter's catch-up | Worst second's p99 at each return, ms |
|---|---|
| Not paced | 146, 30, 90 |
| Paced by `BackgroundQueue`, unless the quorum needs it (the commit "Pace a returning voter's catch-up like a rebuild") | 111, 35, 28 |

With all nodes on the same cores, one return each had 342 and 264 ms, so most of that disturbance is the returning nodes' own CPU. The pacing was not kept: the first return then disturbed for 8 s instead of 4, and on a busy loop it lengthens the time in which a further failure costs the quorum.

## Two waits that other random draws exposed

- **A cold connection delayed an abort by a handshake.** A shard pushes on the connection of a broker's votes only for 100 ms after the last one. It now opens its fallback when the first vote arrives.
  In `BrokerFailoverTest`, the bystander's delivery fell from 6 hops to at most 4.
- **A producer that lost both gateways could draw its silent standby again,** and then needed 1.17 to 1.46 s in `PartitionLeadershipTest`. It now skips that broker, and the test's bound of 1 s holds.
  A draw of another failed broker or controller can still cost 0.2 to 0.4 s each.

## What is left in release 0.5

**The protocol.** `StormModel` at size `large`, with the storm's jitter and without its fsync stalls, in one seed. The percentiles count one event per 10 s, and the calm p50 and p99 are 331 and 395 ms.

| Event | p99 | p99.9 | Longest |
|---|---|---|---|
| The onset of the jitter | 378 | 406 | 508 |
| A killed broker, three times | 398 | 624 | 859 |
| A paused broker, three times | 404 | 722 | 1,065 |
| A paused shard leader, three times | 546 | 629 | 715 |

So the onset costs the protocol nothing, and whatever it costs on real processes is CPU time. A broker's failure alone does not reach the p99.

**The fsync stalls do** (*computed*). Each disk stalls 6% of the time, so two of a cell's three do for 1% of it. That delays 3% of the checkouts directly, and the slowest 1% by over 127 ms.
Among 20 cells, one is stalled a fifth of the time, and its open transactions hold back most partitions. That gives a p99 of about 575 ms from a p50 of 380; the real runs have 540 to 600 ms between their failures.
Aborting those transactions would make their own retries take about 735 ms, and releasing every bystander at no cost would gain only about 50 ms.

**The typical checkout** has no avoidable wait in its timeline: seven hops, and a fetch of 78 ms. A stock consumer has one fetch per broker in flight, so the last of three records waits 45 ms for the next one.
Votes from the followers, or pushes from a shard's followers, would each save one hop of 37 ms and triple those messages. They were not built.
Nor was a timer for the exact end of a broker's suspicion time, which would save about 30 ms of a pause's detection.

### The handover

The model answers the last of 12,000 pending calls 62 ms after a stall of 3 s, with one repeated vote per write and no other extra message. On real processes the time is CPU time.
3 controllers, 3 brokers and the load shared five cores at 8,000/s, and used about three before the stall. For 0.6 to 1.5 s after it they used all five: 2.5 in event loops, 1.2 in compilers and 0.3 in collections.
No method dominated the samples of that period. Two scans dominated the stall itself:

| Scan | Share of the samples in the stall | Change |
|---|---|---|
| A producer read all its pending requests twice every 5 ms, because some timeout was always due | 61% of the load | One pass, and timeouts wait 0.25 ms per pending request, at most 100 ms. Backoffs end on time |
| A broker looked up the transaction of every undecided vote every 100 ms | 17% of a broker | Once a second; the lookup only finds a replaced state |

Three alternating runs with three handovers each. Every check passed. The first row measures only the first change, and the second row the other.

| | Before | After |
|---|---|---|
| Cores of the load's loops in the stall, against 0.5 before it | 0.91, 0.87, 0.79 | 0.65, 0.58, 0.58 |
| Cores of the brokers' loops in the stall | 0.94, 0.92, 0.90 | 0.89, 0.91, 0.83 |
| The last answer after the worst handover's stall, ms | 1,261; 1,057; 1,442 | 1,003; 693; 1,344 |
| The last new leader, ms | 334, 246, 291 | 229, 304, 267 |

**The target of 0.5 s after the new leaders is met in only one of the three runs,** and the last answer's gain is within the runs' variation. The backlog's answers, markers and fetches need the spare cores for that long, while new checkouts and the compilers compete for them.
