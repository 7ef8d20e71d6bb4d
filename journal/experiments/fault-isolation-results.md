# Fault isolation on separate machines: results

Under `failures` the p99 is half that of the previous release, with no refusal, and one degraded node no longer multiplies everyone's median.
Most targets are still missed. **Three things are worse than in the previous release:** calm server CPU by 9%, the calm p99 in two of three runs,
and the longest checkout after a rack's power loss. So are two recoveries, T12 and T14, if its documented figures are comparable.

## Method

5 controllers of 8 cores, 60 brokers of 2 in three racks of consecutive ids, and 15 load machines of 4; JDK 25, 40,000 checkouts/s, fsync on, default
settings with fault injection enabled. Consumers had `receive.buffer.bytes=-1`. Figures are in milliseconds, and every run passed its history check.
**Only the calm runs were repeated, and alternated with the previous release.**

| Label | Code |
|---|---|
| release | 0f093a1, which is ee0c07c with the new load generator. Its figures under faults are from other machines |
| earlier | fcfbb00, in some runs with a [partial fix](#a-hot-cell-rotates-its-leaderships); on other machines |
| final | fc3ab6c |

The machines' network is a user-space tunnel, and their hosts take up to 40% of some processors. These hosts were busier than those of
[experiments/packets.md](packets.md), where the median was 54 ms. A new cluster had 55 s of warm-up, and later runs on it 18 to 30 s.
"Real" faults were applied to a machine or its network from outside; the product injected the others.

One broker's machine was lost near the end. So the real faults, marked †, ran in turn on a new cluster of **59 brokers with only 42 s of warm-up**.

## Calm

In the order of the runs, 60 s each.

| Code | p50 | p99 | p99.9 | Longest | Server CPU, µs |
|---|---|---|---|---|---|
| release | 89 | 184 | 241 | 313 | 661 |
| final | 74 | 357 | 830 | 1,392 | 734 |
| release | 80 | 188 | 269 | 588 | 665 |
| final | 79 | 246 | 613 | 1,359 | 722 |
| release | 75 | 148 | 207 | 341 | 656 |
| final | 70 | 133 | 175 | 327 | 708 |

In the first final run, five of the seven worst seconds lay at two demotions of brokers without any injected fault: one was silent, and one had a round trip
of 101 ms. Whether those demotions lengthened or shortened the delays is not known. The second run's node logs were not kept.
In the first pair, a controller's event loops took 713 ms of CPU a second against 504, and two brokers' 265 and 224 against 239 and 200.
The compiler, the key store and the brokers' WAL took less. [experiments/packets.md](packets.md) has the variants that were tried.

## Targets

| | Case, measured time | Release | Earlier | Final | Target | Met |
|---|---|---|---|---|---|---|
| T6 | calm: p50 / p99 | 75–89 / 148–188 | 61 / 132 | 70–79 / 133–357 | 30 / 80 | **no** |
| T8 | storm, 45 s: p99; moves | | 583; 34 | 587; none | 550; none | **not the p99** |
| T9 | elections, 36 s: p99 | | 894 | 770; no `UNKNOWN` | 750 | **no** |
| T10 | failures, 300 s: p50 / p99 / p99.9 | 519 / 2,065 / 2,652 | 425 / 1,450 / 2,310 | 407 / 992 / 1,302 | p99 900, p99.9 1,300 | **no** |
| | refusals | 4,513 | 16,574 | none, and no `UNKNOWN` | none | yes |
| T11 | longest after a shard leader's kill; pause | | 537; 754 | 659; 836 | 300; 500 | **no** |
| | after a broker's kill; pause | | 770; 676 | 549; 565 | 300; 500 | **no** |
| | bystanders' worst p99, calm 145 | | 387 to 483 | 338 to 524 | 290 | **no** |
| T12 | worse of two handovers: new leaders; last answer; refusals | last answer 573 | 1,048; 5,181; 69,646 | 572; 2,698; none | 500 after the leaders | **no** |
| T13 | readers released: killed; paused; alive | | 165; 180; 151 | 258; 159; 238 | 250 | **two of three** |
| T14 | first refusal; p99.9 of refusals; last answer after a majority | last answer 1,350 | 2,355; 0.12; 3,607 | 2,261; 0.11; 3,103 | 2,400; 1; 1,000 | **not the last** |
| T17 | [degraded](#degraded-nodes): real; injected | 2 of 4 | 4 of 4; 9 of 12 | 4 of 4†; 4 of 8 | 1.2 and 1.5 times calm | **8 of 12** |
| T18 | bystanders, calm 78 / 179: late producers, 9 s; pausing, 8 s | | 89 / 211; 86 / 189 | 76 / 159; 69 / 138 | 94 / 269 | yes |
| T19 | real power loss of a rack: longest | 2,900 | 3,047 | 4,456† | 1,000 | **no** |
| T20 | worst p99 while that rack returns, calm 307 | | 1,012 | 807; no refusal† | 614 | **no** |
| T22 | real 20 ms between sites, 9 s: p50 | | 153 | 181† | 120 | **no** |
| | then real power loss of a rack and 2 controllers: longest; refusals | | 6,128; 115,056 | 6,423; none; nothing lost† | 1,000 | **no** |

T13's figures include a whole checkout. In T14 the last commit was admitted after 2,407 ms. T20 covers only 20 s after the rack's restart, in which 17 of its 699
leaderships returned. Not measured with the final code: a rolling restart, `failures` over HTTP, T14 through the CLI and HTTP, and T19 with two controllers and no distance.

## Degraded nodes

The p50 / p99 from 2 s after the onset. The final faults lasted 7 or 8 s, with at most 2 s between them, so earlier demotions were still in force.

| Real | Calm | Broker 200 ms late | Broker loses 5% | Controller 200 ms late | Controller loses 5% |
|---|---|---|---|---|---|
| release | 85 / 303 | **387 / 856** | 82 / 395 | **461 / 688** | 83 / 362 |
| earlier | 77 / 242 | 75 / 216 | 74 / 185 | 84 / 258 | 85 / 259 |
| final† | 99 / 307 | 97 / 399 | 92 / 270 | 106 / 299 | 105 / 297 |
| final†, longest at any time | | 1,532 | 778 | 758 | 713 |

| Injected, final; calm 78 / 179 | Delay | Loss | Runs 10% | Flaps | One link | Stalled reads |
|---|---|---|---|---|---|---|
| Broker | 78 / **473** | 76 / 219 | **99** / 221 | **96** / 231 | (73 / 182) | (120 / 279) |
| Controller | 93 / 194 | **94** / 202 | (72 / 276) | (146 / 950) | 77 / 187 | (244 / 799) |

By a scheduling mistake, a second node was also 200 ms late during the four cases in parentheses, so they are not counted.
The failed link to a controller delayed one checkout by 5.9 s.

## Where the time goes in the misses

The mean stages of the slowest 1%, unless a row says otherwise.

| Run | Largest stages |
|---|---|
| T6, third run, at the median | shard replication 13.6, partition replication 11.9, fetch 11.7, earlier transactions 7.9, and three hops of 5.9 to 6.7 |
| T6, first and third run | earlier transactions 243 and 31, partition replication 83 and 24, to the partition 38 and 22 |
| T8 | earlier transactions 203, partition replication 125, shard replication 85, and five hops or fetch waits of about 40 |
| T9 | earlier transactions 246, partition replication 99, vote resends 90, unexplained 90, shard replication 65 |
| T10 | earlier transactions 592, partition replication 93, shard replication 90, and eight stages of about 40 |
| T11, slowest tenth at each onset | of 176 to 417: earlier transactions 59 to 147, partition replication 26 to 79, vote resends up to 41 |
| T12 | unexplained 3,061, which is the handover's own 3 s; earlier transactions 614, fetch response 126 |
| T14, checkouts that committed | earlier transactions 7,023, shard replication 144; resolutions are not traced |
| T17, slowest tenth at a broker's throttling | of 762: earlier transactions 498, partition replication 78, write resends 66 |
| T19, slowest tenth at the onset | of 3,538: fetch wait 1,760, fetch response 358, write resends 356, earlier transactions 346 |
| T22, the run that also had T19 | fetch wait 2,436, earlier transactions 455, partition replication 320, fetch response 231 |

Waiting behind earlier transactions is still the largest stage of most tails. After a power loss it is instead the time until a consumer fetches from the new
leader: the commit p99 peaked at 2.0 s for the rack and 2.4 s for the site. With consecutive ids, most consumers read from one rack only, so no surviving broker redirects them.
The first handover's longest checkout took 6.9 s and the second's 4.3 s, which suggests code that was not yet compiled.

## A hot cell rotates its leaderships

At fcfbb00, in the first five minutes of `failures`, a broker without a fault was demoted as slow. Its cell was the busiest. A successor then had 50 leaderships
and a round trip of 387 ms, above the limit up to which an inherited load excused it, and was demoted too. For the next 30 s all 100 leaderships
moved among the three, mostly together, about every 2 s. The backlog reached 237,000 checkouts.

A broker that leads for a slow peer is now never demoted as slow. In `movesPartitionWhoseBacklogGrowsOnEveryLeaderOnce` that reduces five moves to one.
**It is not enough:** an overloaded successor also looks unresponsive, which demotes it regardless. In the second run the same cell rotated for 9 s
during the warm-up, with a p99 of 11.9 s, and not in the measured time. So the difference between the two runs may be chance.
[Later changes](../decisions/leadership-follows-service.md) bound these moves. Under `failures`, no checkout of fc3ab6c took more than 1.9 s.
