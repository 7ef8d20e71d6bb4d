# A loaded shard returns late after a fault

## Problem

A shard returned to its preferred controller after 30 s of health. On 81 machines under `failures`, one such return delayed all checkouts by up to 6 s, and
[set a run's p99 to 4.0 s](../experiments/where-the-time-goes.md#the-final-code-beside-release-030).

**Wrong guess:** that cold code caused it, in spite of the warm-up. The samples of that cluster show a slow machine instead.

| Per second, on that controller | Following, before | The 9 s after the return | Its next return, 38 s later |
|---|---|---|---|
| CPU time of the sampler, whose work is constant | 0.04 s | 0.13 to 0.20 s | under 0.11 s |
| The compiler | 0.03 s | 0.2 to 0.8 s | under 0.1 s |
| Packets received | 2,800 | 3,100 to 3,700 | 7,000 |

So every instruction took about four times as long. The sampler exceeded 0.11 s in 33 seconds on that machine, also under release 0.3.0, and never on the other four controllers.
The same controller set the worst seconds of another run, 13 s after a shard had returned to it. A return to a restarted controller in the first run raised the commit p99 to 1.0 s for one second.

A follower uses little CPU, so its health does not show that it can lead. And the return gains little: the two loops of a controller used 0.45 cores without a shard, 0.7 with one, and 0.9 to 1.1 with two.

## Decision

After a fault, the preferred controller must be healthy for 10 minutes more (`HandoverPolicy`). The former delay applies in these cases:

| Case | Reason |
|---|---|
| The leader's event loop is under 10% busy | Even a much slower successor keeps up |
| That loop is at least 70% busy | The leader needs the relief |
| The leader has over twice its even share of the shards: three of five on five controllers | They divide one packet budget, and the loop's utilization does not show the network's |
| An unimpaired leader handed the group over | A rolling restart must restore the balance, and says nothing against a machine |
| The preferred controller has a more preferred rack | Every checkout gains a round trip between regions |

## Options

A model of only the leaderships, with the faults of `failures`, gave these means per 100 s over 300 seeds. A cold start is a controller's first leadership after its restart.

| Rule | Voluntary moves | Cold starts | Time with three or more shards on one controller |
|---|---|---|---|
| Return after 30 s | 2.04 | 1.38 | 7% |
| Never return | 0 | 0.57 | 14% |
| **Return from a controller with three shards** | 0.43 | 0.80 | 7% |
| Never return, and prefer successors that have led since their start | 0 | 0.05 | 22%; over 300 s, one controller led all five for 25% of the time |

Never returning would also leave two shards on one controller for ever, with half the packet rate each.

## Results

`StormModel` at size `small`, with a cost per message that keeps a leader's loop 45% busy. A shard's leader is killed for 5 s. From 36 s after its restart, its messages cost four times as much for 9 s, as on that machine.
The versions alternated with seeds 1, 2 and 3, and the cells are checkout latencies in ms.

| | Return after 30 s | Deferred |
|---|---|---|
| p99 of the 8 s around the former return | 606, 603, 467 | 386, 465, 423 |
| p99 of the slow 9 s | 7,452; 8,285; 8,024 | 395, 505, 429 |
| Calls that did not commit in those 9 s | 237, 315, 298 | 0, 0, 0 |

The case is constructed: the controller that becomes slow is the one that had failed. A slow controller that still leads costs as much as before.

Real processes gave only one usable pair: 3 controllers, 3 brokers and the load on 5 cores, at 10,000/s under the storm. A controller and then a broker were killed, and that controller later ran a quarter of the time for 6 s. Both checks passed.

| | Return after 30 s | Deferred |
|---|---|---|
| p50; p99; p99.9; longest | 345; 644; 729; 1,072 | 346; 611; 749; 883 |
| The worst second's p99 at the former return, and while throttled | 487 and 782 | 417 and 536 |
| Elections under load | 6 | 2 |

Three further runs shared their cores with a full build. The deferred version had a p99 of 3,416 ms in one. The former version got 0.1 and 1.1 cores in the other two, and failed its check with late answers, late resolutions or stalled readers.
With 5 controllers at 3,000/s, shards still returned after 30 s, presumably because the loops were under 10% busy. One pair there had a p99 of 1,609 ms with the change, in a run with four elections that no injected fault explains, and 593 ms without it.

## Not changed

- **A leader with a slow CPU counted as busy, and kept its shard.** That is why the episode lasted 9 s. [It is now replaced](load-is-not-failure.md#a-slow-processor) after 4 s.
- **Partitions still return to a restarted broker after 30 s,** in batches of 1, 3, 12 and 32 in the pair above. Those seconds had a p99 of 436 to 724 ms, against 410 in calm seconds and 729 to 798 at the broker's kill.
  Under `failures` on 60 brokers, a batch returns about every 4 s. Deferring them would leave each failed broker's peers with half as much load again.
