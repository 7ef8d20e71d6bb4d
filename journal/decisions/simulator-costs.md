# Costs in the simulator

## Problem

Computation was free in the simulator. Fifty seeds never halved a congestion window, although real clusters collapsed under load. The commit path and
flow control are about to be rebuilt, so the costs had to be independent of today's messages, and fair to a batched design.
[The calibration](../experiments/simulator-calibration.md) has the numbers.

## What work costs

| Option | Result |
|---|---|
| A table of costs per message type | Rejected: every new message needs a guess, and the guess decides the comparison. |
| Count the records and array elements of each message by reflection | Rejected: log entries and forwarded messages are `byte[]`, so a thousand items in one array would be nearly free. It also misses scans of a backlog, which took 30% of the brokers in a real collapse. |
| The simulator thread's own CPU time or allocation | Rejected: neither is deterministic. |
| **Count executed bytecode** | Chosen. A class loader adds a counter update to each basic block. One coefficient was fitted. |

A Java agent would need a thread-local counter, and would slow every other test in its JVM. A class loader per thread has a static one. Class initializers and
the codec's lazy caches are not counted, since the first run in a JVM would differ from the second. The log level still changes the counts, because log arguments run `toString`.

The random seeds do not use that loader. Half of them have the other costs, and the rest keep the old interleavings.

## The scale

Slowing everything by a factor was rejected by arithmetic. At 50, one iteration that writes to 17 peers takes 10 ms, nine hops use much of the latency
target, and the heartbeats of 200 brokers exceed the packet limit. So only work is scaled, and the costs of batches are not. The price is that packets can be judged only at scale 1.

Idle work must not be scaled either. That took three attempts:

1. **One token bucket per thread**, filled at its idle rate. It is right on average. But the load emptied it, so a controller's periodic scan of 5 ms became a pause of 530 ms.
   200 brokers had elections at 20,000/s. **That first looked like the real failure of 200 brokers; only the control below the capacity showed the artifact.**
2. **Also exempt each repeating timer** up to its longest idle run. The brokers' polls, 17 ms per second, still arrived in bursts, and the metadata leader was demoted as slow at 40,000/s.
3. **One bucket for each class of message and timer.** The controls pass at scales 50 and 100.

Socket reads were first limited to 1 MiB divided by the scale on every connection. Large records then retained 289 MiB instead of 466. A scaled run has fewer clients
with the same bytes each, so only connections between nodes are scaled now. With that, scale 4 matched scale 1.

## The heap

Counting bytes at known queues would miss the queue that nobody knows, which was the cause of both heap bugs. So the simulator walks the reachable objects.
JOL's walker cannot stop at the simulator's objects, and is under the GPL; Jamm has filters. Walks took 28% of a run with 1,500 partitions, so nodes are measured in turn.
A peak between two samples, such as an encoded snapshot, is missed.
