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
| A native producer applies its quota at admission | A delayed or refused write keeps its transaction open in the other partitions, and holds back their readers |
| It reports its bytes and client id to its gateway, with each probe | The leaders know no client id, which would lengthen every write, and a successful write has no response that could carry a throttle time. The price is that a modified client can evade its quota. The leaders' meter per principal still shows it |
| The gateway answers with the rate and the bucket's debt | With only the debt, a producer would send a second at full speed, and then pause for minutes |
| An HTTP commit in debt is refused | A wait would hold its body, and shorten its time for the commit |

**Tests:** `QuotaTest`, `TrafficMeterTest`, `HttpCommitIT.refusesAndListsARequesterAboveItsQuota`, `ExternalClientsIT.throttlesAndListsAHeavyClient`, and `quotas.scenario` against Apache Kafka.
