# Byte-rate quotas

## Problem

An operator could neither see which client replayed or bulk-wrote beside the checkouts, nor limit it.

## Decision

Quotas use Kafka's entities, names and precedence, and are stored in the metadata log beside the ACLs.

| Choice | Reason |
|---|---|
| A request waits while its bucket is in debt | Kafka mutes the connection after the response, which a client evades by reconnecting |
| Bytes are charged when a request starts or its response is encoded | A request that times out while it waits leaves no debt |
| A fetch returns at most one second's bytes | 8 MiB at a small quota would make the next request time out |
| The rate is part of the bucket's key | Raising a quota takes effect at once |
| The meters rotate by the time of use | A timer would wake idle nodes |
| Native writes are metered, but not limited | A delayed or refused write keeps its transaction open in the other partitions, and holds back their readers. A native quota must therefore act at admission, through the credits. That is not built |

**Tests:** `QuotaTest`, `TrafficMeterTest`, `ExternalClientsIT.throttlesAndListsAHeavyClient`, and `quotas.scenario` against Apache Kafka.
