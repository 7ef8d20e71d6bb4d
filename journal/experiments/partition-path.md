# The partitions' cost per write

## Method

One controller, three brokers with one event loop each, and the load shared four cores of a busy machine, on JDK 25. The load was 9,000 checkouts per second from 150 producers on 999 partitions.
async-profiler sampled the brokers for 15 s. Cells are µs per checkout, summed over the brokers, and include the calls into Raft and the vote sender.

## Batched indexing and a shorter leader path

One commit made these changes together, and they were not timed separately:

- Followers copy write headers and markers into `TailBuffer`, and index them by partition later.
- The write budget and the state's budget are no longer updated atomically for each write.
- Pending writes, a partition's transactions and its watches are linked through their own fields.
- Each voting write's connection wrapper was recorded as a new connection of its producer. The registry compared it with eight others, and displaced one. This was the largest single cost, 2.4 µs.

| Three alternating runs | Before | After |
|---|---|---|
| The leader's write | 11.3, 17.6, 16.4 | 10.7, 11.9, 12.7 |
| Applying and indexing, on all replicas | 13.4, 17.5, 19.1 | 12.7, 15.6, 17.0 |
| Outcomes | 2.9, 5.0, 4.8 | 2.6, 4.4, 4.4 |
| Brokers' event loops | 83, 160, 158 | 88, 147, 147 |
| All server CPU | 201, 287, 292 | 200, 279, 273 |

Builds competed for the cores during the first pair, which made its batches larger. The gain is 0 to 7% of the server CPU, which is within this machine's noise.

## Not measured alone

A later commit replaced the fetch session's hash sets by membership bits, skipped a partition's checks while the metadata is unchanged, and skipped the scans for blockers that are too young to defer. In the profile before it, those parts took about 3 µs.

## Where the rest is

One profile of one broker of the compact setup, at a closed-loop peak of 50,555 checkouts per second and 214 µs each:

| Code | Share of the broker |
|---|---|
| Netty, with its system calls | 31% |
| The partitions, with the fetch path | 19% |
| The JVM: compilers and collection | 12% |
| The write-ahead log and segments, without system calls | 9% |
| Raft | 6% |
| The codec | 4% |

No method of the partitions exceeds 1.4%. The first write or marker that touches an object pays for it, so removing one object mostly moved the cost to the next.

## Not tried

- A marker entry could name an offset instead of each transaction. That would save the followers' lookups, but the audit, recovery and backup read markers without a partition's state.
- A snapshot holds every sequence state, and costs 2 to 3 µs at each checkpoint.
- A batch is still copied three times between the log's pages and a consumer's socket.
- Followers still create an object for each transaction, although in batches.
