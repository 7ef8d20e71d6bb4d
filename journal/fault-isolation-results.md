# Fault isolation on separate machines: results

One degraded node no longer raises everyone's median, and slow producers and hanging transactions are isolated. Every target for
failovers is missed, and two recoveries are slower than those documented for ee0c07c. Calm server CPU rose by 18%.
One defect remains: a hot cell can rotate its leaderships.

## Method

5 controllers of 8 cores, 60 brokers of 2 in three racks, and 15 load machines (one of 8 cores, the others of 4); JDK 25, 40,000 checkouts/s,
fsync on, default server settings. Fault injection was enabled except in the calm runs. Consumers had `receive.buffer.bytes=-1`.
**Every figure is one run**, in milliseconds, and passed its history check. The versions did not alternate.

| Label | Code |
|---|---|
| old | ee0c07c with the new faults, buffer bounds, retry limit and 1 ms consumer polls |
| new | fcfbb00 |
| new* | fcfbb00 and the [partial fix](#a-hot-cell-rotates-its-leaderships) below |

Old, new*, and new under `failures` and real faults used one set of machines. The other runs used a second set at the same time, so the
hosts may have been busier for new than for old. The machines' network is a user-space tunnel, and the hosts take 10 to 40% of some processors.
Without any fault the median drifted between 52 and 110 ms, and the p99 between 90 and 1,100 ms, so small differences mean nothing.

A cluster's first run had 80 s of warm-up, and later ones 24 s. "Real" faults were applied to the machine or its network from outside, and declared
to `bench` as `external`, up to 2 s before they began. The others were injected by the product. Timelines give the mean stages of the slowest 1%.

## Targets

| | Case, measured time | Old | New | Target | Met |
|---|---|---|---|---|---|
| T6 | calm, 100 s: p50 / p99; server CPU | 68 / 234; 604 µs | 61 / 132; 711 µs* | 30 / 80 | **no** |
| T8 | storm, 120 s: p99 | | 583; no election, 34 partition moves | 550; no move | **no** |
| T9 | elections, 90 s: p99 | | 894; no `UNKNOWN` | 750 | **no** |
| T10 | failures, 300 s: p50 / p99 / p99.9; refusals | 519 / 2,065 / 2,652; 4,513 | 425 / 1,450 / 2,310; 16,574* | p99 900, p99.9 1,300; none | **no** |
| | the same before the partial fix | | 425 / 14,328 / 25,379; 7.1 million; 1,316 checkouts failed | | |
| | the same over HTTP, 60 s | | 713 / 2,218 / 3,729; 40,656 `UNKNOWN`, all retried to a commit | | |
| T11 | longest after a shard leader's kill; pause | | 537; 754 | 300; 500 | **no** |
| | after a broker's kill; pause | | 770; 676 | 300; 500 | **no** |
| | bystanders' worst p99, calm 142 | | 387 to 483 | 284 | **no** |
| T12 | two handovers: new leaders; last answer, from the end | | 1,048; 5,181; 69,646 refusals | 500 after the leaders | **no** |
| T13 | readers released: killed; paused; alive | | 165; 180; 151 | 250 | yes |
| T14 | first refusal; p99.9 of refusals; last answer after a majority | | 2,355; 0.12; 3,607 | 2,400; 1; 1,000 | **not the last** |
| T17 | [degraded](#degraded-nodes) | 2 of 4 real faults | 4 of 4 real, 9 of 12 injected | 1.2 and 1.5 times calm | **13 of 16** |
| T18 | bystanders, calm 75 / 169: late; pausing producers, 18 s each | | 89 / 211; 86 / 189 | 90 / 254 | yes |
| T19 | real power loss of a rack: longest | | 3,047* | 1,000 | **no** |
| T20 | worst p99 while that rack returns, calm 210 | | 1,012; no refusal* | 420 | **no** |
| | in a rolling restart of 6 nodes, calm 340 | | 791; no refusal | 680 | **no** |
| T22 | real 20 ms between sites, 14 s: p50 | | 153* | 120 | **no** |
| | then real power loss of a rack and 2 controllers: longest | | 6,128; 115,056 refusals; nothing lost* | 1,000 | **no** |

T13's figures include a whole checkout. The longest load checkouts in those intervals took 256, 364 and 833 ms; the last coincided with 30
leadership moves. In T14 the last commit was admitted after 2,481 ms. Not measured: T14 through the CLI and HTTP, T19 with two controllers and no
distance, a rolling restart of every node, and `failures` without deferrals.

## Degraded nodes

The p50 / p99 from 2 s after the onset. Real faults lasted 30 s.

| Real | Calm | Broker 200 ms late | Broker loses 5% | Controller 200 ms late | Controller loses 5% |
|---|---|---|---|---|---|
| old | 85 / 303 | **387 / 856** | 82 / 395 | **461 / 688** | 83 / 362 |
| new | 77 / 242 | 75 / 216 | 74 / 185 | 84 / 258 | 85 / 259 |
| new, longest at any time | | 1,139 | 623 | 1,466 | 1,245 |

| Injected for 12 s, new | Calm | Delay | Loss | Runs 10% | Flaps | One link | Stalled reads |
|---|---|---|---|---|---|---|---|
| Broker | 78 / 153 | 73 / 136 | 73 / 129 | 66 / 135 | 82 / **233** | 69 / 143 | 90 / 206 |
| Controller | 77 / 180 | 76 / 161 | 75 / 150 | **108** / 194 | 82 / 154 | 77 / 129 | **101** / 268 |

## Where the time goes in the misses

| Run | Largest stages |
|---|---|
| T6, at the median | partition replication 11.8, shard replication 9.2, fetch 9.2, earlier transactions 7.3, and three hops of 5.4 to 6.2 |
| T6 | earlier transactions 40, partition replication 30, fetch 26, to the partition 18, push 13 |
| T8 | earlier transactions 217, partition replication 137, shard replication 80, and five hops or fetch waits of about 40 |
| T9 | earlier transactions 271, vote resends 125, partition replication 113, shard replication 86, fetch response 85 |
| T10 | earlier transactions 634, fetch response 341, partition replication 224, unexplained 88, fetch wait 85, vote resends 83 |
| T11, slowest tenth at each onset | of 256 to 331: earlier transactions 63 to 100, partition replication 36 to 76, fetch response 20 to 45 |
| T12 | vote resends 1,521, fetch response 1,399, earlier transactions 1,389, unexplained 756 |
| T14, checkouts that committed | earlier transactions 2,827, to the shard 156; resolutions are not traced |
| T17, injected on controllers | earlier transactions 279, fetch response 205, vote resends 192 |
| T19, slowest tenth at the onset | of 1,795: earlier transactions 922, unexplained 236, write resends 151, partition replication 141 |
| T20, rolling restart | earlier transactions 118, partition replication 86, fetch response 81 |
| T22, the run that also had T19 | earlier transactions 1,611, partition replication 570, fetch response 271, write resends 218 |

Waiting behind earlier transactions is the largest stage of nearly every tail, although slow ones are deferred. Brokers' machines are
[70 to 80% busy](checkout-timeline.md#the-roofline-of-these-machines) when calm, so the survivors of a rack probably saturate.
[Separate machines](separate-machines.md) reported 573 ms for T12 and 1.35 s for T14, on other machines. The old code was not run on those
two cases again, but the gaps are too large for noise. **Treat both as regressions, of unknown cause.**

## A hot cell rotates its leaderships

In the first five minutes of `failures`, a broker without a fault was demoted as slow. Its cell was the busiest. A successor then had 50 leaderships
and a round trip of 387 ms, above the limit up to which an inherited load excused it, and was demoted too. For the next 30 s all 100 leaderships
moved among the three, mostly together, about every 2 s. The backlog reached 237,000 checkouts.

A broker that leads for a slow peer is now never demoted as slow. In `movesPartitionWhoseBacklogGrowsOnEveryLeaderOnce` that reduces five moves to one.
**It is not enough:** an overloaded successor also looks unresponsive, which demotes it regardless. In the second run the same cell rotated for 9 s
during the warm-up, with a p99 of 11.9 s, and not in the measured time. So the difference between the two runs may be chance. Still to try: bound
the leaderships that demotions put on one broker, and move a hot partition by itself.
