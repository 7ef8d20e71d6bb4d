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
