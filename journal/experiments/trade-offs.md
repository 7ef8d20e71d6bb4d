# Trade-offs measured both ways

"Half" and the machine are as in [the optimization loop](optimization.md). "Small" is 3 controllers and
3 brokers at 2,000/s under `storm`, for 50 s. Runs alternated, and every history check passed. Pacing is in
[its own entry](../decisions/event-loop-pacing.md); shards and replication peers are in [separate machines](separate-machines.md).

## Partition leaders vote directly to the shard

Commit 6e04759 sends the commit request with the writes, and the shard decides once every participant has
reported the transaction. It is correct only for one write per partition, which is what the checkout does.

| | Client collects acknowledgements | Direct votes |
|---|---|---|
| Half, commit p50, 2 runs | 9.9, 10.7 ms | 10.5, 9.4 ms |
| Half, server CPU | 499, 495 µs | 499, 506 µs |
| Small, commit p50 | 272–280 ms (4 runs) | 240 ms (1 run) |
| Small, checkout p50 | 371–381 ms | 335 ms |

It saves one hop, which is 35 ms under jitter and within the noise otherwise. But once the commit request
has left, the client can no longer answer `ABORTED` by itself, so a failed write with no controller quorum becomes
`UNKNOWN`. A definite answer is the product, and T8 is met without it. **Not kept.**

## Failure detection timeouts

| Election timeout | Elections in Small |
|---|---|
| 800 ms (kept) | 0 |
| 400, 250 and 150 ms | 0 each |

The wrong guess was that 300 ms disk stalls would depose leaders at short timeouts. Heartbeats never wait
for a disk, and a pre-vote needs a majority to have lost the leader. What sets the timeout is the
processor: in the saturated stand-in, a controller's loop stalls for 100 to 345 ms several times a minute,
and an election itself needs two fsyncs of up to 300 ms each. Short timeouts were not run on the stand-in.
A shorter one would shorten only a pause of a shard leader (T11), since a kill closes connections.

## Garbage collector

| Nodes, Half | Checkout p50 / p99 | Server CPU | Broker pauses |
|---|---|---|---|
| G1 (kept) | 20–21 / 35–40 ms | 495–499 µs | 10–14 ms every 4 s |
| ZGC, 1 run | 24 / 49 ms | 521 µs | |
| Parallel with a 128 MiB young generation and compact headers, 1 run of an earlier commit | 18 / 36 ms, against G1's 15 / 32 | 508 µs, against 480 | 5–8 ms |

ZGC's heap is shared memory, which has no huge pages on a default kernel. Nodes with one processor use the serial collector.

## Buffered or direct WAL writes

A C model of the WAL writer: 30 kB and `fdatasync` into a pre-written file, three alternating runs of 3 s.

| Writers | Mode | p50 | CPU per sync |
|---|---|---|---|
| 60, every 10 ms | buffered (kept) | 0.43–0.57 ms | 156–159 µs |
| | `O_DIRECT` | 0.43–0.53 ms | 135–151 µs |
| 9, every 1.3 ms | buffered | 0.29–0.32 ms | 119–130 µs |
| | `O_DIRECT` | 0.30–0.32 ms | 108–118 µs |

The gain is 0.1 core in the stand-in, for frames padded to 4 KiB and a JDK-specific open option. It was not built into the product.

## epoll or io_uring

Netty's io_uring transport on nodes and load, with an extra submission after each iteration's flush:

| Half, 2 runs each | Checkout p50 | Server CPU | Load CPU |
|---|---|---|---|
| epoll (kept) | 19.2, 18.4 ms | 500, 527 µs | 176, 177 µs |
| io_uring | 19.6, 20.0 ms | 492, 537 µs | 179, 187 µs |

No gain: the time is in TCP and in cache misses on cold sockets, not in entering the kernel.
