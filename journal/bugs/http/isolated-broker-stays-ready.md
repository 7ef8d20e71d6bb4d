# An isolated broker stayed ready

**Problem.** `/ready` read the broker's `alive` flag from its own metadata, which an isolated node no longer receives. It answered 200 while every commit got `NO_QUORUM`.
Heartbeats also prove only the outgoing direction, so a broker with an unreachable advertised address was ready too.

**Fix.** Every condition now rests on evidence that expires: the quorums of the metadata log and the shards, and confirmations that controllers send on connections which they opened.

| Rejected option | Why |
|---|---|
| Every peer must reach the node | One peer that cannot connect to anybody would make all nodes unready |
| The node's partitions must have a quorum | The first of several brokers would never be ready, so an ordered start would stop there |
| The node connects to its own advertised address | That passes neither the peers' DNS nor their firewalls |

A controller of release 0.3.0 cannot confirm, and counts as confirming, so that a rolling upgrade can wait for readiness. The only controller of a cluster is its own majority.

**Tests.** `ReadinessIT`.
