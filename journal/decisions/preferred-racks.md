# Leaders and gateways in a preferred rack

## Problem

In three regions, leaders and gateways were spread evenly. Most of a checkout's hops therefore crossed between regions, although only its two quorum rounds must.

## Decision

The controllers share an ordered list of racks. The metadata leader applies it to the brokers' registered racks, and each controller reports its own rack's priority to its peers.

| Choice | Reason |
|---|---|
| The preference selects among a partition's replicas, and does not reorder them | A rebalance and the traffic balancer also write that order, and would undo each other. Removing the setting restores the former leaders |
| In a failover, the rack counts only after fitness and a current log | A preference must not lengthen an outage |
| A producer's standby gateway is in its own rack too | The standby becomes the gateway at each rotation. After two failed attempts it may be anywhere, and then lasts only 5 to 15 s |

## Results

`workloads/sites` ran at 200 checkouts/s with 5 controllers and 6 brokers, which shared three busy cores with the load. Each row is one run, and includes the loss of a region that was not preferred.

| Variant | p50, ms | p99, ms | Partition's and shard's replication at the median, ms | Other hops, ms |
|---|---|---|---|---|
| No preference | 242 | 1,400 | 58 and 58 | 127 |
| `leader.preferred.racks` and `client.rack` | 92 | 283 | 35 and 36 | 21 |

`PreferredRackTest` checks the two round trips, and the failover to the second rack and back.
