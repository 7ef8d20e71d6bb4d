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

Commit 5e837ed3 gave a large controller one loop for every four processors. It [committed no more](../experiments/batched-shards.md#the-leaders-event-loop) at a million per second, and was reverted.

## Brokers

Compact at 40,000/s, with spaced fsyncs. Each cell is one run: the servers' µs per checkout, and the medians of the seconds' p50 / p99 in ms. The host withheld CPU in the runs marked *.

| Loops | | | |
|---|---|---|---|
| 3 | 387; 19.6 / 32 | 364; 25.3 / 45 * | |
| 2 | 338; 18.3 / 47 | 357; 14.0 / 36 | 304; 30.2 / 68 * |
| 1 | 233; 95 / 221 * | | |

One loop is saturated at this rate.

With [ticks](write-ticks.md) and cheaper writes, on a machine of the same size. `event.loop.count` applied to the controllers too. Each row is one cluster, and the load's threads differed as shown.

| Loops; load threads | At 40,000/s: µs; p50 | Producers' µs | Peak: rate; µs; p99 | Producers' µs |
|---|---|---|---|---|
| 3; 16 | 299–325; 17–22 | 111–149 | 104,000/s; 159; 234 | 63 |
| 2; 8 | 250–325; 12.5–15.5 | 86–97 | 122,000/s; 132; 250 | 52 |
| 1; 6 | 199–210; 13–16 | 71–73 | not run | |

A local cluster's brokers now have the same default as any other, half their processors rounded up, which is two in the compact setup. Beside a local cluster, the load has a thread for about every third core instead of every second.
One loop is the cheapest, but uses 80% of its core at 40,000/s.

A count that follows the load was not built. A partition's loop is fixed by its id, and peers connect to that loop, so most of the cost is in the number of connections, which fewer threads would not reduce.
