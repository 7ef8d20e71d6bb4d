# kafkajs drops records when a leadership moves (partly fixed)

- **Found by:** an independent tester, in a rolling restart.
- **Showed:** 8 of about 4,000 records of resolved calls were never stored.
- **Cause:** kafkajs 2.2.4 keeps a call's responses by broker, and its retry skips each broker that has answered, even if that broker now leads
  the failed partition. A retry also assigns records without a key to other partitions.

**Fix** (`KafkajsRetryGuard`). After a change of leader, a broker refuses a connection's next Produce, so it has not answered when the client
retries. If it answered before the change, it fails the retry's Metadata request, and the call rejects. That second rule applies only to a connection
that has carried several partitions in one request, so that calls with one partition, which are safe, still resolve.

Records lost from resolved calls, in one run per cell with 3 brokers and 9 partitions. Each has a plain and an idempotent producer.

| Calls | Rolling restart, before | After | Three kills, before | After |
|---|---|---|---|---|
| One partition | 0 | 0 | 0 | 0 |
| Nine partitions, sequential | 29 | 1 | 25 | 3 |
| Nine partitions, three concurrent | 65 | 4 | 66 | 8 |
| Ten records without a key, sequential | 30 | 3 | 30 | 11 |

**Cost.** A change of leader costs a kafkajs producer a retry on other brokers too, in which concurrent calls can overtake each other. A sequential
producer with several partitions per call got up to 4 rejections per run. Another idempotent client that sends Produce version 7 without ApiVersions gets the same retry.

**Still open:** a change during a call, if the retry gets its metadata on a connection that the second rule does not cover, or from a
concurrent call. With one partition per broker, the brokers see the same requests as from two safe calls.

| Rejected | Why |
|---|---|
| Also failing the refresh after a connection's first request | Implemented: it lost about as many records, and one producer got 447 rejections |
| A non-retriable Produce error | `send` rejects, but kafkajs refreshes no metadata, so later calls fail too |
| Another node id or rack for the new leader | By its code, kafkajs maps each entry with its bootstrap address to the object that has answered |
| Disconnecting every kafkajs producer | By its code, a disconnection from the bootstrap broker during a refresh can give another broker the wrong id, which would endanger the safe calls |
| Forwarding Produce to the new leader | It does not cover a crash, and needs a second write path. Not tried |

**Tests:** in `ExternalClientsIT`, `kafkajsResendsToAMovedPartition` and `kafkajsRejectsACallWhosePartitionMovesToABrokerThatHasAcknowledged`.
`kafkajsDropsNothingWithOnePartitionPerBroker` is expected to fail.
