# Native client

## Problem

A commit call must give one of three answers within 10 s whatever the application does to the
client, begin must refuse without waiting, and the same code must run on a simulated loop and in
the load generator's hot path. None of the options below was benchmarked against another; they were
chosen by counter-example.

## Decisions

**What threads share.** Putting everything on the event loop makes begin a round trip to that loop,
and makes the 10 s bound depend on it. One lock around everything would be held across callbacks. So
admission (`TransactionRegistry`), the abort-or-commit choice (`Transaction`) and the result of a
call (`CommitCall`) are thread-safe, and everything that sends is confined to the loop. Any thread
can end a call. A producer that owns its loop has a watchdog for asynchronous calls. It ends each
overdue call on a separate thread, because the callback that blocked the loop would block a single
watchdog thread too.

**No timer per transaction.** One 100 ms tick handles deadlines and pings, and one timer per sender
handles backoff. `commit.timeout.ms` is therefore capped at 9.5 s: the tick, the watchdog's 200 ms
grace and its 100 ms period must fit in the rest. A first version scanned only a prefix of the
calls, assuming that they were in deadline order. They are not: a call's deadline starts before its
serializers run, and it is registered after them.

**No uninitialized producer.** Kafka has a constructor and then `initTransactions`. A refused
`commitRecords` must still return a key handle, which needs the cluster id and a log time, so a
producer exists only once it is open.

**Invalid records are `Unknown` for a key.** Throwing for an oversized record or a serializer's
exception looks natural, but another instance may have committed that key, and applications treat
exceptions as failures.

**Write sequences continue across epochs.** A write response names no epoch. If sequences restarted
after a reopen, a late acknowledgement of the old epoch's write 0 would count for the new one's.

**A slot is held until the shard has decided**, even after a local abort or `Unknown`. That bounds
the abort requests that are pending during an outage, and keeps sequences dense. After `Unknown` the
client resends an abort instead of the commit, so its own retries cannot commit hours later.

**A missing topic.** Failing at once loses to the race between creating a topic and receiving its
metadata. Waiting while later transactions pass breaks flush order. Waiting in order for 1 s lets
one mistyped topic delay all traffic. So a flush waits in order, but a topic that was already waited
for in vain fails as soon as another flush would queue behind it.

**Own batch encoder.** Kafka's builder allocates several streams per batch, and most batches here
have one record. The encoder writes one array of the exact size; a test compares it with Kafka's
output byte for byte.

**Shared metadata.** Each producer held its own image, over 1 MB at 12,000 partitions. The producers of an event loop now share
immutable images (`SharedImages`). An update maps an image to another, and the loop remembers its last 16 such transitions. So
a producer still knows only what it has received itself. One image per process would have told every producer of a failure as soon as one had heard of it.
The cost is a shallow copy of the partition table per update.

## Bugs found

- `compression.type=ZSTD` passed validation and then failed, because Kafka's lookup is
  case-sensitive. Found by the encoder test.
- Batches were closed after passing their target size, so a small record followed by a large one
  could exceed the topic's `max.message.bytes`. Found in review.

## Measurement

One producer with 900 keyed three-record checkouts (896 value bytes) in flight, against 3
controllers and 3 brokers on a shared, loaded 32-core machine with JDK 17: 22, 18 and 16 µs of CPU
per checkout in three successive runs of 100,000, counting the calling thread and the event loop,
and 5.4 KB allocated. The records are copied twice before the transport (serialized body, then
batch). The first copy lets the application reuse its arrays, as it can with Kafka's producer.
