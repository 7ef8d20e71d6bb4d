# The history check and the measurement of checkout latency

## Problem

A run counts only if no promise was broken, and one wrong answer in 120 million (5 minutes at
400,000 txn/s) voids it. So the check cannot sample, cannot hold the run in memory and cannot ask
the cluster what happened. The evidence about one checkout is spread over up to four processes: its
producer, and the consumers of its three partitions. Checkout latency needs the same join, across
machines whose clocks are unrelated.

## Joining the events

| Option | Memory | Decision |
|---|---|---|
| Merge the streams by time, and retire finished checkouts | grows with consumer lag and with unresolved outcomes: 60 s of lag is 24 million live checkouts | Not built. It is unbounded in exactly the runs that matter, and every late event needs a rule for retired state. |
| Consumers notify the producing process | small | Not built. It adds 3 messages per checkout on the measured machine, and the check would still need its own join. |
| Distribute by checkout, then by partition and offset, through temporary files | one bucket per thread | **Chosen.** Each rule sees all the events of its checkout, however far apart they are. |

Latency is derived in the same pass, so a run pays only for recording: 85 bytes and about 0.6 µs per
three-record checkout. The cost is that live progress can show commit latency only.

The figures are for a synthetic history of 40 million checkouts (3.4 GB, 20,001 partitions, 6,000
producers, one partition with 7% of a topic), on JDK 17 and a shared 32-core machine with a load
average of 11 to 35. They are single runs.

| Version | Heap | Checkouts/s | CPU per checkout |
|---|---|---|---|
| First version | 2 GB | 362,000 | 26 µs |
| No `CheckoutEvent` subinterface, buckets half the size | 1 GB | 389,000 | 13 µs |
| Partitions inside a bucket checked in parallel, striped file locks | 1 GB | 878,000 | 13 µs |

The first guess for the 26 µs was garbage collection. That was wrong: pauses were 1.3 s of a 13 s
run, and a larger heap changed nothing. The profile's top frame was the lambda that reads an event's
time. Events were cast in turn to `Event` and to its subinterface, and before JDK 23 each such cast
rewrites a one-entry cache in the class, which 16 threads shared. Halving the CPU time barely changed
the wall time, because the scan in offset order was serial.

## Clocks

Wall clocks are useless, since the fault profiles skew them on purpose. Java does not promise that
two processes share `System.nanoTime`, so each process is its own clock, also on one machine. A
remote reading lies between the request and its response, whatever the network does. The leader fits
a line through the best early and late samples, and bounds its error everywhere from the samples in
between and an assumed drift of 1,000 ppm. The checker orders two events only if they are further
apart than twice the largest bound, which was 2 to 3 ms on one loaded machine. A paused process
widens the bound; it cannot cause a false alarm.

## Rules that are weaker or stronger than the obvious one

- **Fencing** ignores the cluster's epoch numbers, which a faulty cluster could get wrong and which a
  client changes when it reopens. It compares open calls with commit calls. It also covers two
  concurrent opens: either may win, but not both.
- **The last stable offset** is not "delivered within timeout + 15 s", which a slow consumer breaks.
  The wait counts from the later of the commit and the reader's previous record in that partition.
- **Flush order** uses an interval per record, because a size limit can flush early and
  `commitRecords` can retry. Without think time or retries the intervals of one producer are disjoint.
- **The end of a run** waits for the number of records that producers saw committed. Waiting for the
  end offsets alone would trust a stuck last stable offset.
- **A killed or paused producer** is excused from promise 1 only if that happened within the call's
  10 s. The first version accepted any later outage, which hid a call that had already hung.
- **An unresolved `UNKNOWN` fails the check**, since a lost transaction would look the same.

## Retries in the generator

Pausing a whole producer after a refusal would record the fewest events. But a refusal can also mean
that one partition has no quorum, and then the pause delays every healthy checkout behind it. So each
checkout backs off by itself, from 10 ms to 250 ms, and that wait is part of its latency.

## The load processes' garbage collector

The parallel collector was chosen first, for its low CPU cost. In an overloaded run with 270,000
pending checkouts it paused for 1.6 s, and the check reported 32 commit calls that returned after
more than 10 s. One run of each collector at 20,000 txn/s (JDK 17, load average 36 on 32 cores, so
latencies were not comparable):

| Collector | Pauses in 40 s | Longest | Load CPU per checkout |
|---|---|---|---|
| Parallel, 4 threads | 878 ms | 135 ms | 171 µs |
| G1, 10 ms goal | 457 ms | 24 ms | 226 µs |
| ZGC (**chosen**) | 0.3 ms | 0.04 ms | 188 µs |

## Evidence that the check can fail

`HistoryCheckerTest` appends each of 50 corruptions to a valid history and expects exactly the named
violations, in memory and with buckets of 3 rows; 19 unusual but legal histories must pass. It found
one bug in the checker: another attempt's `COMMITTED` was taken as the commit time of a second
winner, which added a false `UNREQUESTED_COMMIT` to a true `KEY_COMMITTED_TWICE`. `FileHistoryTest`
truncates a stream at every length and flips a bit in every byte.

As an independent test for false alarms, the check passes against Apache Kafka 4.4.0 with two agents,
a consumer group, producer replacement and a killed broker.
