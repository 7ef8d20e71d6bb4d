# Relaying commits through brokers

## Problem

Every commit reaches one of five controllers on its producer's own connection. That costs the controller
three packets (request, response and acknowledgement), and up to six more for the outcome pushes and their
acknowledgements. Adding brokers adds no capacity there. On separate virtual machines a controller handled about
58,000 packets/s each way, and the cluster stopped at 53,000 commits/s with most of its cores idle
([separate-machines.md](separate-machines.md)).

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
- A shard above `state.shard.relay.rate` answers a direct commit with `RelayAdvice`. For 5 s that producer
  sends a commit's first request to the leader of one of its partitions, on the connection that it has just used.
- The broker (`CommitRelay`) passes it on with the client's principal, and the shard authorizes it as usual.
  Pushes to that broker return on the same connection, so they need no acknowledgements of their own.
- The relay keeps no state per request and decides nothing. Every resend goes to the shard itself: after 1 s,
  after an error, or when the partition's leader changes.

Half of the simulator's seeds relay every commit.
