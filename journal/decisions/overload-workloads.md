# Workloads for overloads and the sale

**Problem.** `bench` could not produce the loads under which release 0.3.0 collapses, and a run passed even if a broker ran out of memory.

| Need | Choice | Rejected |
|---|---|---|
| Callers that give an unanswered key to another producer | `hedge.delay`. The first request stops retrying, and closes the key only at the retry timeout. One timer per generator serves all calls | `duplicate.percent` repeats keys at a fixed rate, so it lacks the feedback that causes the collapse |
| A zone's producers | `load-isolate` holds the messages of a random third. Hedging callers retry at other producers | The lowest indexes carry most of a Zipf load, and every third index can fall on one generator |
| Replays and bulk writes | They are faults, so the report compares them with the calm period | Further readers would make a replay's lag count as checkout latency |
| A multiple of the peak | `rate.scale` multiplies a schedule that is written in peaks | |
| A node's exit | The nodes' incarnation ids are compared before and after the run | A liveness check alone misses a node that a supervisor restarted |

A node that a fault has killed may have any incarnation, so a further restart of that node is not detected.

A first run of the zone loss on release 0.3.0, with 11 nodes at 300 checkouts/s, showed that stock consumers wait for the whole silence: `fetch_wait` was 5.7 s of the slowest checkouts' 6.0 s.
