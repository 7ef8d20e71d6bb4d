# Other traffic, against the previous release

`workloads/breadth` with new seeds, scaled to one 8-core machine: 3 controllers, 3 brokers, 200 producers, 666 partitions and
8,000/s. **These are single runs of 8 s**, each version's in turn on one cluster, on machines whose median varies by a factor of two
over minutes. So only a large difference counts. Every history check passed, and no checkout failed. Cells are p50 / p99 in ms.

| Native client | 0f093a1 | Main, shortly before 4e0eede |
|---|---|---|
| `reference` | 27 / 50 | 34 / 54 |
| `hot-key` | 23 / 48 | 35 / 87 |
| `uneven-producers` | 24 / 43 | 33 / 51 |
| `large-transactions`, 120/s | 5.3 / 11 | 6.7 / 16 |
| `large-records`, 60/s | 9.8 / 26 | 14 / 37 |
| `slow-transactions` | 1,039 / 1,071 | **1,299 / 2,335** |
| `redeployment` | 41 / 76 | 79 / 144 |
| `readers` | 63 / 192 | 77 / 111 |
| `lookups` | 40 / 63 | 69 / 119 |
| `burst`, from 5,000/s to 24,000/s | 171 / 255 | 246 / 780 |

The regression of `slow-transactions` recurred on two more machines, and [is fixed](../decisions/slow-transactions.md#when-every-transaction-is-slow).
The two workloads with low rates took 50% more server CPU. In a profile of `large-transactions`, compilation was 28% of it.

| Other interfaces, at 0636803 | Rate | `reference` | `hot-key` | `large-transactions` | `large-records` |
|---|---|---|---|---|---|
| HTTP | 4,000/s | 39 / 131 | 16 / 175 | 6.9 / 12 | 20 / 38 |
| `kafka_interface` | 1,500/s | 6.2 / 26 | 6.0 / 41 | 4.2 / 12 | 8.7 / 78 |
| `kafka_producer` | 1,500/s | reached 995/s | reached 1,213/s | 115 / 202 | 127 / 232 |
| `kafka_producer` on 0f093a1 | 1,500/s | reached 1,441/s | reached 1,257/s | 114 / 204 | 116 / 219 |

0f093a1 has neither of the first two. The stock producers had the default `retry.backoff.ms`, so each commit slept for 100 ms,
and 200 of them could not carry that rate.
