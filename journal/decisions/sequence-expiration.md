# Sequence state follows the traffic

## Problem

A partition kept a sequence state for every native producer that had ever written to it, and the client kept a counter for every partition. With 10,000 producers on 6,000 partitions,
brokers [ran out of memory](../bugs/resources/sequence-state-exhausts-heap.md). A [budget](memory-budgets.md) then refused new pairs, which is an outage.

A state cannot simply be dropped. A delayed retransmission would be appended again, and its inquiry would answer `COMMITTED`.

## Decision

**The write sequence is a timestamp.** A producer that has no pending write in a partition starts at shard 0's log time (`WriteSequences`), which the protocol already allowed as a skip.
So the sequences of all producers are comparable. The entry `ExpireSequences` drops idle states and raises one bound above them, and a producer without state cannot write below that bound.
No message and no write entry changes, and a broker of release 0.3 accepts the new sequences.

- Safety needs only that one producer's sequences ascend. A wrong clock costs an abort or memory.
- A leader drops only states that its own copy of the clock has passed. So a producer with a future sequence cannot raise the bound against others.
- A producer with an unmarked transaction keeps its state, which deferrals need. They no longer assume dense sequences: a transaction counts the sequences that it skipped.
- A partition that a producer never leaves idle counts on from its first sequence, and falls behind the clock. So the bound applies only without state, and a state expires only if it is idle by offset too.
- Stock producers and older native clients keep their state. A bit in the state tells them apart, because a stock producer's sequence can have any value.

| Option | Why not |
|---|---|
| The client's wall clock | One broker's wrong clock would raise a bound forever, and clocks may be 30 s apart |
| A separate timestamp in each write | It changes the message and the entry, and one epoch could mix writes with and without it |
| A bound per producer, read from the shards after each drop | 10,000 producers on 120 event loops would send 120,000 checks per second |
| Rotating epochs | The same checks, and an open for each rotation |
| A bound on the partition's offset | A producer writes to most partitions too rarely to know a recent offset |

## What failed

- The first version expired states in the retention check, every 5 s, after at least 4 s. In `LoadSimulationTest.carriesManyProducersOnManyPartitions`, 5.5 s of writes fill the budget, and 15,000 of 194,900 checkouts failed.
  Leaders now check every 500 ms, and the idle time falls to 1 s.
- A queue of samples per partition, for exact idle times, would have been larger than the states. One sample gives one to three idle times.

- The first version delivered a committed record twice, which an independent test found. A successor epoch with a lower sequence, or the successor of a client that counts from 0, replaced a state and then expired.
  The bound did not cover the replaced epoch, and the broker still had its cached check of that epoch. Such a state now never expires.
  Likewise a delayed write of an earlier epoch created a state that exempted the expired epoch from the bound. The bound now applies unless the state is of the same epoch.

## Deleted

`TOO_MANY_PRODUCERS`, the client's pause after it, and the client's counter per partition.

## On real processes

Each row is one run, with heaps of 384 MiB. No node ran out of memory, and both history checks passed. Neither run carried its load, so neither shows a flat heap at the full rate.

| Load | Result |
|---|---|
| 4,000 producers on 1,500 partitions at 12,000/s, with six nodes and the load on four cores | 2,875/s committed. The cores were saturated |
| 10,000 producers on 6,000 partitions at 30,000/s, on the medium setup | 13,497/s committed, and 93 million calls were refused as `OVERLOADED`. Checkouts already failed at 700/s, when the sequence budget cannot have been full. The cause was not found |

## Not done

A producer still holds the metadata of every partition, about 1 MB at 12,000 partitions. Arrays instead of records would save an estimated two thirds, but would allocate on each lookup in the servers too.
