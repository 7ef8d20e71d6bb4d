# The simulator's costs against real clusters

The simulated runs are seed 1 on the code of release 0.3.0's commit path, before the memory budgets. The measured figures are earlier runs of that release on 14 or
32 virtual cores, and of [200 brokers](large-clusters.md) before it. No real cluster was run for this comparison. [The design](../decisions/simulator-costs.md) has the model.

## Fit

The costs of batches come from a profile of 3 controllers and 3 brokers. The cost of an instruction was then fitted to that cluster's peak: 1.0 ns gave 44,000/s,
and 0.7 ns is used. The first two cases are therefore fitted. The 20 cores of `compact` follow from its measured CPU at the peak. The cold factor was set by eye.

| Case | Scale | | Measured | Simulated |
|---|---|---|---|---|
| 3 + 3, peak | 1 | Checkouts/s | 52,000 to 72,000 | 59,000 |
| | | Server µs per checkout | 166 | 164 |
| | | Packets; messages; fsyncs per checkout | 2.2; 17; 0.04 | 2.6; 15; 0.03 |
| 3 + 3, 15,000/s | 1 | Server µs per checkout | 429 | 392 |
| | | Packets; messages; fsyncs per checkout | 8.3; 25; 0.51 | 8.2; 26; 0.68 |
| 3 + 6 (`compact`), peak | 4 | Checkouts/s; µs | 96,000; 189 | 107,000; 155 |
| The same, 40,000/s | 4 | µs; p50 in ms | 353 to 385; 22 to 27 | 275; 6 (commit only) |
| 5 + 60 (`dense`), 40,000/s | 30 | µs; p50 in ms | 473 to 491; 69 to 95 | 310; 8 (commit only) |
| 3 + 4 on two cores, 20 KB records | 10 | Checkouts/s | at least 700 | 925 |
| 3 + 4 on two cores, 32-byte records | 10 | Checkouts/s | about 27,000 | about 20,000, still compiling |
| 200 brokers, 8,000/s | 1 | A controller's packets/s | 24,300 | 26,900 |

**Latency on a shared machine is far too low.** The model has no noisy neighbors, collection pauses or busy clients, and the scale hides the costs of batches.

**The packet limit is the lowest measured one.** At scale 1, 200 brokers at 30,000/s saturated a controller at 30,000 packets/s, and checkout p99 was 1.8 s. The real cluster
received 33,000 and carried 65,000/s.

## The scale preserves an overload

The checkout with hedged calls on `small`, at five times the peak for 6 s:

| Scale | Peak | Goodput | Commit p99 | CPU seconds of the run |
|---|---|---|---|---|
| 5 | 11,900/s | 25% | 5.5 s | 148 |
| 20 | 12,430/s | 20% | 5.6 s | 69 |
| 100 | 12,250/s | 16% | 3.1 s | 38 |

The CPU times are from a busy machine, and include the JIT compiler. With large records on heaps of 512 MiB, a broker retained 466 MiB after 7 s of overload at scale 1, and
467 MiB at scale 4. On wider clusters the scale raises the peak: `compact` has 107,000/s at scale 4, and about 120,000/s at scale 20.

## The known collapses

| Scenario | Real | Simulated | Control, which passes |
|---|---|---|---|
| `overload` | Goodput below 2%, and brokers ran out of memory | 24%, and a broker's heap is full after 3 s | 30% of the peak |
| `stall` | Collapse at 60,000/s after a stall of 1 to 2 s | Still failing 4 s later, when a broker's heap is full | The steady phase before it |
| `large_records` | 11 to 18%, `UNKNOWN`, 15 s to recover | 32% with hedged calls, `UNKNOWN`, not recovered after 6 s | 30% of the peak |
| `large_records_small_heap` | All brokers exit after about 10 s | 447 of 512 MiB after 8 s | 200/s |
| `many_producers` | 4,000 producers at 12,000/s: all brokers exit after about 2 minutes | That load: 266 MiB after 145 s, **not detected**. 10,000 producers at 30,000/s: detected after 50 s | |
| `cold_start_60` | 38 to 43% of the first 48 s failed | 71% of the first 20 s fail, with 8 elections | The same load with compiled code |
| `overload_200` | Collapse above 65,000/s, and 30 elections in a minute | Collapse near 200,000/s while the rate rises, and 15 elections in 9 s | 40,000/s; at scale 50 also 200,000/s |

The real collapse of 200 brokers came from packets, which a scaled run undercounts. The simulated one comes from the controllers' CPU, and the scale
amplifies the work after each election. So it shows that load causes elections, but not at which rate.

## After the memory budgets

| Scenario | Result |
|---|---|
| `large_records_small_heap` | At most 126 MiB. The goodput still collapses. |
| `many_producers` | About 200 MiB. The sequence budget is full after 18 s, and the goodput then stays near 1%. |
| `overload` | At most 177 MiB. The goodput is 12% of the peak, and has not recovered after 6 s. |
| `overload_200` | It collapses as before, with 16 elections. |
