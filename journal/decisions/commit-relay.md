# Relaying commits through brokers

Replaced by [the gateway](gateway.md).

## Problem

Every commit reaches one of five controllers on its producer's own connection. That costs the controller
three packets (request, response and acknowledgement), and up to six more for the outcome pushes and their
acknowledgements. Adding brokers adds no capacity there. On separate virtual machines a controller handled about
58,000 packets/s each way, and the cluster stopped at 53,000 commits/s with most of its cores idle
([experiments/separate-machines.md](../experiments/separate-machines.md)).

## Options

| Option | Packets at a shard's leader | Cost |
|---|---|---|
| More shards | unchanged per controller | more connections and elections |
| More controllers | fewer | every controller stores everything, and quorums grow; not built |
| Producers share connections | fewer | separate application instances cannot |
| **A participant's broker relays the commit** | at most 20,000/s each way, at any rate | one more round trip, and the wait for a shared packet |

## Design

- `PacedSender` holds a shard's pushes and relayed answers for 50 µs per connection of its previous flush,
  so a quiet cluster has no delay and 200 brokers get a packet every 10 ms.
- A controller above `state.shard.relay.rate` answers a direct commit with `RelayAdvice`. For 5 s that producer
  sends a commit's first request to the leader of one of its partitions, on the connection that it has just used.
- The broker (`CommitRelay`) passes it on with the client's principal, and the shard authorizes it as usual.
  Pushes to that broker return on the same connection, so they need no acknowledgements of their own.
- The relay keeps no state per request and decides nothing. Every resend goes to the shard itself: after 2 s,
  after an error, or when the partition's leader changes.

Half of the simulator's seeds relay every commit.

Reading the advisor for the case of 6,000 producers showed three ways in which it would start late or stop early. The
changes are not measured at that size.

| Was | Problem | Is |
|---|---|---|
| Counted decisions | their rate falls in a collapse, which would end the relay | counts requests |
| 2 per producer that committed in the last second | missed producers that commit less often per shard | 4 per producer of the last 10 to 20 s, so 5,000 producers always relay |
| Advice lasted 5 s | each expiry sends commits directly: at least 1,200/s per shard | 5 ms per producer, from 5 to 60 s |

[Polling](quorum-evidence.md) reduced the packets of the announcements.

## Measurements

60 brokers and 600 producers on separate virtual machines, bc52e2c, single runs unless listed.

| Load | Path | Commits/s | TCP segments/s received per controller |
|---|---|---|---|
| 40,000/s | direct | 39,600 | 64,000 |
| Closed loop, 9,600 in flight | direct | 87,376 and 84,630 | 68,000 |
| The same | relayed | 65,311, 71,074 and 73,430 | 44,000 |
| 200,000/s offered | relayed | 175,109 | 35,000 |
| 40,000/s, three shards on one controller | direct | fell to 20,000, with a checkout of 8.9 s | 124,000 on that one |
| The same fault schedule, with two other changes | relayed above the threshold | 39,600, longest checkout 1.7 s | 86,000 at most |

The relay keeps the controllers' packet rate flat, but **lost 19% in the closed loop**, where its extra 20 ms count and the
direct path was not yet at its limit. So the threshold rose from 12,000 per shard to 20,000 per controller, counting 2 per
active producer for its announcements. The direct path was not run at 200,000/s, and the gain of pacing the pushes was not
measured by itself.
