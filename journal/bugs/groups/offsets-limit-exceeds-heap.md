# Offsets below the documented limit exhausted the heap

An independent tester committed offsets for ever more groups. Brokers exited at 2.1 million offsets with 1 GiB of heap, and at 4.6 million with 2 GiB.
The limit was 32 MiB of encoded bytes in each of 16 partitions, or 8 million offsets, and an offset takes about 450 bytes of heap.

`OffsetsBudget` estimates the heap of records and of the topics and partitions in them. `HeapShare` divides a third of the heap among a broker's
replicas. Pending joins and the conflict tracker follow that share, and the tracker keeps hashes instead of names. One budget per node was rejected,
because a leader does not know its followers' totals.

Cost: three brokers with 2 GiB now admit about 1 million offsets. With 1 GiB the script was refused at 536,000. Offsets that exist can still be
committed, and groups have a reserve for rebalances.

State that already exceeds the heap must still be loaded. Of three brokers that 0.2 had filled with 1.1 million offsets at 512 MiB, two exited again
with that heap. With 1 GiB the cluster was healthy, assigned partitions and refused new offsets.

An attempt to avoid that step failed, and was not kept. Release 0.2 filled three brokers of 384 MiB with 712,000 offsets. This release then had no
leader with a quorum, in two runs. The attempt packed each replica's key and value into one array, and shared topic ids and empty metadata in the
coordinator. In one run the cluster became healthy and served its groups, but a broker still ran out of heap. A broker that led nothing held
233 MB, of which 163 MB were byte arrays, and a leader adds Kafka's state machine. So the records and their snapshots would have to leave the heap.
The former limit of 8 million offsets also needs a state machine that is not on the heap, since one broker can lead every partition.

Tests: `GroupLimitsTest.derivesTheLimitFromTheHeapAndTheReplicasOfABroker`, `refusesRetriablyWhileUncommittedOffsetsFillTheLimit` and
`chargesAJoinForTheHeapOfItsUnknownTopics`.

Still open: 0.2 did not hold its documented 8 million offsets with the default heap either, but it exited only at over four times today's limit.
`OffsetsCapacityTest` is expected to fail. It checks the limit; no test covers the start with too small a heap.
