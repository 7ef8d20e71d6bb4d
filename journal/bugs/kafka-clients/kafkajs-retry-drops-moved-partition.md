# kafkajs drops records when a leadership moves (fixed by a proxy)

- **Found by:** an independent tester, in a rolling restart.
- **Showed:** 8 of about 4,000 records of resolved calls were never stored.
- **Cause:** kafkajs 2.2.4 keeps a call's responses by broker, and its retry skips each broker that has answered, even if that broker now leads
  the failed partition. A retry also assigns records without a key to other partitions.

**Fix** (`KafkajsRetryGuard`). After a change of leader, a broker refuses a connection's next Produce, so it has not answered when the client
retries. If it answered before the change, it fails the retry's Metadata request, and the call rejects. That second rule applies only to a plain producer's connection
that has carried several partitions in one request, so that calls with one partition, which are safe, still resolve.

**The second rule at first applied to idempotent producers too,** and an independent reviewer saw one get `OUT_OF_ORDER_SEQUENCE_NUMBER` without end.
kafkajs reuses the sequences of a failed request, even of its stored batches. If no retry repeats such a batch in its partition, every later batch there
has a used sequence with other contents. Each rejection could cause that (17 of 18 producers with nine partitions per call), and so can a retry that skips
a broker or reassigns records without a key, with or without the guard. Accepting such batches would break the detection of duplicates.

Totals of nine runs per version on 3 brokers: three each with reassignments, a rolling restart and three kills. Each run has six producers per row
and kind. "Refused" counts the idempotent producers, of 54, that were refused permanently. The failures within a run are correlated.

| Calls | Lost per 1,000 acknowledged: plain, without the guard | With it | Idempotent, without | With | Refused, without | With |
|---|---|---|---|---|---|---|
| One explicit partition, sequential or three concurrent | 0 | 0 | 0 | 0 | 0 | 0 |
| One record without a key | 0 | 0 | 0 | 0 | 14 | 6 |
| Three partitions, one per broker | 3.9 | 1.9 | 3.6 | 1.5 | 25 | 16 |
| Nine partitions | 4.2 | 0.4 | 4.2 | 2.0 | 14 | 23 |
| Nine partitions, three concurrent | 3.5 | 0.5 | 4.3 | 3.0 | 46 | 44 |
| Ten records without a key | 3.9 | 1.8 | 4.2 | 3.1 | 54 | 48 |

Idempotent calls without keys also duplicated up to 0.7 records per 1,000, in both versions.

**A larger sample does not attribute the one higher count, 23 against 14, to the guard.** Each trial had a new topic, one kind of fault, and six idempotent producers per column with nine
partitions per call. The paired trials exposed both groups to the same fault, one of them with Produce version 6, which the guard ignores.

| Producers refused permanently | Without the guard | With it |
|---|---|---|
| Separate trials of 4611ee4 and a build with the guard (p = 0.11 in a permutation test of the trials) | 86 of 426 | 108 of 432 |
| Paired trials on one build | 102 of 534 | 95 of 534 |

**Cost.** A change of leader costs a kafkajs producer a retry on other brokers too, in which concurrent calls can overtake each other. A plain
producer with several partitions per call gets several rejections per run. Another idempotent client that sends Produce version 7 without ApiVersions gets the same retry.

**Still open:** a change during a call that the second rule does not cover, or whose retry gets its metadata from another connection or a
concurrent call. With one partition per broker, the brokers see the same requests as from two safe calls.

| Rejected | Why |
|---|---|
| Also failing the refresh after a connection's first request | Implemented: it lost about as many records, and one producer got 447 rejections |
| Disconnecting an idempotent producer, without failing its refresh | Implemented: 24 of 42 producers with nine partitions per call were refused permanently |
| A non-retriable Produce error | `send` rejects, but kafkajs refreshes no metadata, so later calls fail too |
| Another node id or rack for the new leader | By its code, kafkajs maps each entry with its bootstrap address to the object that has answered |
| Disconnecting every kafkajs producer | By its code, a disconnection from the bootstrap broker during a refresh can give another broker the wrong id, which would endanger the safe calls |
| Forwarding Produce to the new leader | It does not cover a crash, and needs a second write path. Not tried |

**Tests:** in `ExternalClientsIT`, `kafkajsResendsToAMovedPartition`, `kafkajsRejectsACallWhosePartitionMovesToABrokerThatHasAcknowledged` and `kafkajsGetsNoRejectionOfAnIdempotentCall`.
`kafkajsDropsNothingWithOnePartitionPerBroker` and `kafkajsDropsNothingOfAnIdempotentCall` are expected to fail.

[A proxy](../../decisions/kafkajs-proxy.md) has since replaced the guard and these tests. The guard is in commit b5d44df6.
