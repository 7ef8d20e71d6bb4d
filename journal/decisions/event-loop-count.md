# The number of event loops

## Problem

Each loop has its own connections and iterations, so more loops mean smaller batches, and more packets and wake-ups. Too few loops saturate.

## Controllers

Three controllers and 12 synthetic brokers, with batched votes and decisions. Cells are the controllers' µs per checkout in three runs.

| Rate | 1 loop | 2 loops | 4 loops | 8 loops |
|---|---|---|---|---|
| 40,000/s | 37–52 | | | 57–87 |
| 150,000/s | 22–23 | 23–25 | 26–29 | |

A node that is only a controller now has at most two loops, instead of eight. One was not chosen, because it was not measured under failures, when a controller leads several shards and the metadata log.
The cost is a lower rate limit for rebuilding a controller on a large machine, since `catch.up.rate.mib` applies to each loop.

## Brokers

Compact at 40,000/s, with spaced fsyncs. Each cell is one run: the servers' µs per checkout, and the medians of the seconds' p50 / p99 in ms. The host withheld CPU in the runs marked *.

| Loops | | | |
|---|---|---|---|
| 3 | 387; 19.6 / 32 | 364; 25.3 / 45 * | |
| 2 | 338; 18.3 / 47 | 357; 14.0 / 36 | 304; 30.2 / 68 * |
| 1 | 233; 95 / 221 * | | |

One loop is saturated at this rate.
