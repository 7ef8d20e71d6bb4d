# A consumer that charges once

**Problem.** The example's claim loop was easy to copy wrongly. And after a reset to offset 0, it found every key taken
and listed the whole history for reconciliation.

| How to tell a completed claim from one in doubt | Cost |
|---|---|
| A second key per record | Not built: three commits and stored keys per order, instead of two |
| The group's own offsets | A reset erases them |
| The highest completed offset, in a second group | Wrong after an operator skips forward and back: a record that is then claimed by a dying consumer counts as completed |
| A completed range, in a second group | Chosen: one more offset commit per poll |

Records inside the range are still claimed, so a stale range cannot keep a new record from being processed.

`benchmarks/compare-libraries --experiments charge --duration 12`: 40,000 checkouts/s, 8 consumers, 3 controllers and
6 brokers, alternating runs, at a load average of 40 to 60 with other jobs. Each run charged all 960,000 orders exactly once.
Kafka has no equivalent, so the baseline is a `KafkaConsumer` that claims nothing.

| Consumer | Charges/s | Until the checkout's commit, p50 / p99 ms | Until the charge |
|---|---|---|---|
| `KafkaConsumer` | 39,906 | 39 / 72 | 65 / 106 |
| | 36,160 | 211 / 5,503 | 3,741 / 9,664 |
| | 39,930 | 15 / 45 | 25 / 72 |
| `AtMostOnceConsumer` | 39,732 | 23 / 51 | 99 / 163 |
| | 39,719 | 32 / 69 | 136 / 257 |
| | 39,334 | 32 / 84 | 138 / 346 |

The claims double the state log's commits. Their effect on the checkout is within these runs' noise, and needs an idle machine.
The second baseline run's stall was not investigated. A poll takes three sequential rounds: claims, the range and the offsets.
Overlapping the last two with the next poll would lower the latency, but a death would then put two polls in doubt.

On idle machines, three of 8 vCPUs with a controller and two brokers each, and a fourth for the program; 15 s after a ramp of 30 s.
Each run charged all 1,200,000 orders exactly once.

| Consumer | Charges/s | Until the checkout's commit, p50 / p99 ms | Until the charge |
|---|---|---|---|
| `KafkaConsumer` | 39,871 | 40 / 153 | 63 / 213 |
| | 39,886 | 37 / 85 | 60 / 139 |
| | 39,901 | 42 / 92 | 70 / 138 |
| `AtMostOnceConsumer` | 39,427 | 44 / 164 | 279 / 1,065 |
| | 38,336 | 49 / 105 | 763 / 1,560 |
| | 39,667 | 44 / 89 | 235 / 428 |

Eight consumers with 500 records per poll need a poll every 100 ms for this rate, so they are probably at their limit here.
