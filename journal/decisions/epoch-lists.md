# Brokers get producer epochs in lists

## Problem

Each event loop of each broker checked every producer with its home shard, at the first write and then every five minutes.
With 200 brokers and 6,000 producers that is 1.2 million linearizable reads at the start, and then 4,000 a second, outside any packet budget.

## Design

After 16 checks with one shard, a loop asks it for all its open epochs (`EpochListRequester`, `EpochLister`). The list is linearizable and has a check id,
so it means exactly what that many answers to `CheckProducer` would. In particular, a partition that has dropped a producer's sequence state still accepts only a later answer.

- A loop renews its list before the answers are five minutes old. An epoch that the list omits gets a check, so only a shard ever reports a fence.
- A further list follows a sixteenth as many checks as the last one had epochs, so lists that save nothing cost less than those checks.
- Unused epochs take at most half of the loop's memory for checks.

## Rejected

| Option | Reason |
|---|---|
| Epochs in the metadata log | Every open would pass through the metadata leader, and reach every client's metadata |
| A stream of changes from each shard | A broker could not tell how recent it is, which `Partition.minCheckId` needs. It also needs a resynchronization after each election |
| Batching the checks | It bounds packets, but each first write still waits for two round trips |

A producer that writes as soon as it has opened is still checked by each broker that it reaches before the next list.
