# Transactions inside a partition

A partition must detect duplicates, hold its last stable offset (LSO) at the first open
transaction, end every open transaction whatever is lost, and hide aborted records for as long as
they are retained. At the target that is 120,000 writes/s over 2,000 partitions, from 600 producers
that each reach every partition. Figures marked *estimate* are arithmetic; those options were not
built.

## Sequence state

There is one entry per (replica, producer): 1.2 million on a node with 2,000 replicas.

- A map of objects costs about 90 bytes and three objects per entry (*estimate*).
- **Chosen:** one `long[]` per replica with linear probing, 32 bytes per slot, keyed by producer id
  alone. A write of a newer epoch replaces the slot, which rejects the older epochs at no cost.

A slot holds the next sequence, the start of the contiguous run that ends there, and the offset of
the last write. The start of the run is what race 7 needs: with only a next sequence, a write that
was skipped cannot be told from one that was appended. Keeping Kafka's five last offsets would
double the slot, so an older duplicate is acknowledged without its offset.

The same slot serves Kafka producers. A V2 transaction takes the sequences from
`transactionSequence << 32`, and abandons all lower ones; that is exactly the native rule.

That was wrong for Kafka producers: kafkajs gives the sequences of a failed request to new records, which
were acknowledged and never stored. Kafka's five last ranges would still accept a new batch with the same
range, and a checksum would refuse a true retry, to which kafkajs gives new timestamps. **Chosen:** search
the log backwards for the original, and compare keys, values and headers. The slot and the formats are
unchanged, a normal write pays nothing, and every duplicate gets its offset. One pass serves all the
resends after a failover.

## Dropping that state (race 6)

The first idea was a tombstone per dropped epoch. It never shrinks, and every short-lived producer
adds one to each partition it wrote to. The second was to rely on the broker's producer check. That
is wrong: a broker caches "current", another leader drops the fenced epoch, leadership comes back,
and the cached answer admits a retransmission of a committed write.

**Chosen:** a producer without a slot is admitted only by a check that *started after* the replica
last applied a drop or a snapshot. This needs a request id in `CheckProducer` and a linearizable
answer. It costs at most one more check per producer and loop after each drop.

## Markers

One entry per marker would double the Raft entries, to 240,000/s. The LSO advances when the outcome
arrives, so no reader waits for a marker. The leader therefore merges a partition's markers into
one lazy entry per 100 ms: at most 20,000/s (*estimate*). A failover loses up to 350 ms of markers,
and the new leader inquires about them.

A transaction with a known outcome stays in snapshots until its marker is applied. Dropping it at
once looked safe, but if the marker is then lost and the same node leads again, nobody appends it
and the followers keep the transaction open, which blocks their retention.

## Timers

All open transactions are checked every 200 ms from one FIFO queue per loop, with no timer each.
The first inquiry follows after 400 ms, so a normal transaction causes none.

- A ping first named no producer and covered "the writes of this connection". A new leader has
  received none of those, so it would abort every inherited transaction. The ping now names the epoch.
- A follower starts a timeout when it applies the write. One that was cut off for 55 s and then
  leads would keep a 60 s transaction open for 115 s. A wall-clock deadline in the entry would let
  skew abort transactions. Instead, the leader logs the remaining timeout every 5 s for the few
  transactions that last that long.

A transaction recovered from disk first got 4 s, so a rolling restart aborted it. Snapshots now store the last
logged timeout, which a restarted replica counts from its start. That can only be late.

## Aborted batches

With 1% aborts and a week of retention, a partition has 360,000 aborted batches (*estimate*), which
every checkpoint would rewrite. Looking ahead for the marker during a read has no bound.

**Chosen:** the heap holds the aborted batches since the last segment began; older ones are in the
snapshots at the segment heads, found by bisection. The list is trimmed at the head's *first
unmarked offset*, not at its base offset, because a transaction that spans the roll is still
undecided in that head.

Known limit: a corrupt segment head is not repaired. Its range of offsets is then unavailable on
that replica (never served wrongly) until retention deletes it or another replica leads.

## Tail reads

A read gallops back from the applied index through the cached entries. It costs the logarithm of
the consumer's lag and needs no offset index per partition.

## Consumer offsets

Segment compaction would be a second storage engine. The offsets partition instead keeps the latest
committed value of each key in its state, so ordinary retention can delete its segments. Each
checkpoint and segment head pays for the whole table.

## Measurements

One thread, JDK 17, on a machine with a load average of 50 on 32 cores; three rounds each. A write
is: validate a 316-byte record, look up the sequence, encode, apply, record the outcome, apply the
marker. Raft, storage and the network are excluded.

| Replicas × producers | Per write | Snapshot size | Snapshot time |
|---|---|---|---|
| 100 × 600 | 0.5–1.5 µs | 6–7 KB | 72–310 µs |
| 2,000 × 600 | 1.0–1.1 µs | 4 KB | 20–25 µs |
| 300 × 6,000 | 0.5–0.6 µs | 46–48 KB | 103–158 µs |

In one 8 s profile of a broker at 13,000 txn/s, this package had 73 of 261 Java samples. The
largest part was lookups in the maps of open transactions.

## Bugs found

- **A malformed Snappy batch would have halted the node.** The library throws `SnappyError`, an
  `Error`, for a large declared block length, and allocates up to 512 MB for a smaller one. Found
  by mutating valid batches. The declared sizes are now checked first.

## Planted bugs

Each was planted alone and run against the package's simulator tests.

| Bug | Caught by |
|---|---|
| cached producer check after a drop | `raceRetransmissionAfterSequenceStateIsDroppedIsRejected` |
| skipped write acknowledged | `raceAbandonedWriteIsNeverAcknowledgedAsDuplicate` |
| duplicate acknowledged before its original commits | `PartitionModelTest` |
| stale metadata followed | `keepsReplicaWhileMetadataPredatesItsAssignment` |
| appointment of an earlier incarnation accepted | at first nothing; now `ignoresAppointmentOfPreviousIncarnation` |
| retention passes an open transaction | `deletesBySizeButNotPastOpenTransaction` |
| aborted list trimmed at the base offset | `PartitionModelTest` |
| remaining timeout not logged | `replicaThatCatchesUpLateDoesNotRestartTimeout` |
| new leader appends no marker for a known outcome | `PartitionModelTest` |
| late write of an aborted transaction not hidden | `PartitionModelTest` |
| recovered transaction keeps its full timeout | `resolvesTransactionRecoveredFromDiskWithinFiveSeconds` |
