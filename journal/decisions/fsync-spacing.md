# Spacing the fsyncs

## Problem

The WAL writer started the next fsync as soon as any loop had queued a batch. Under load each node synced about 1,000 times a second, and a loop woke the writer for most of them.

## Decision

While the loops of a frame [pace themselves](event-loop-pacing.md), the next frame starts after four of their intervals, and at most 2 ms after the last one started.
The writer sleeps through that time, so no loop wakes it, and it writes no seal between two frames. A full frame is followed at once.
Only the interval's load term counts, so a lone commit waits for nothing. The first version also followed the contention term. On a busy machine a serial producer's commit p50
was then 13.5, 8.3 and 4.6 ms, against 3.4, 5.6 and 3.0 ms before this release's speed work.
With the load term alone it was still 8.8 and 7.2 ms, against 3.1 and 4.5 ms, and the timeline showed the loops' own pacing. A build from before any speed work then also gave 7.2 ms.
So these runs do not show what the first version cost, and a lone commit still needs a measurement on an idle machine.

## Measurements

Compact at 40,000/s, with a switch that changed every 6 s within each run. Cells are the medians of the seconds' p50 / p99 in ms, and the WAL writers' µs per checkout.
The host withheld CPU in the runs marked *.

| Loops per broker | Unspaced | 2 ms apart |
|---|---|---|
| 3 | 19.8 / 68; 33 | 19.6 / 32; 21 |
| 3 * | 25.3 / 68; 24 | 25.3 / 45; 20 |
| 2 | 23.7 / 195; 33 | 18.3 / 47; 18 |
| 2 * | 31.2 / 109; 25 | 30.2 / 68; 20 |
| 2 | 17.3 / 103; 36 | 14.0 / 36; 22 |
| 1, saturated * | 96 / 171; 17 | 95 / 221; 15 |

An interval of 1 ms gave about half of the gain with 3 loops, and none with 2.

Fixed ticks in the same runs did not beat the adaptive ones. Brokers at 1 ms cost the same. At 2 ms their loops cost 3 to 11% less than with spacing alone, but the p50 rose by up to 38 ms.
Waking a loop for each finished fsync raised the controllers' cost by a fifth.

Why the tail falls is not established. With two loops the brokers are about 75% busy, so a backlog drains slowly, and the few percent that spacing saves them may explain it.
Another guess is that the scheduler places a woken writer on its loop's processor. The threads' run-queue times would tell the two apart.
