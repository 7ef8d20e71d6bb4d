# A cold start into full load delays resolutions (reduced, open)

- **Found by:** an independent tester of 0.2.0. A new stand-in with niceness 10 got 40,000 checkouts/s at once, and 1,743 resolutions took over 10 s.
- **Cause, inferred:** uncompiled code has a fraction of the capacity, and each producer admits calls before any node reports a backlog.
- **Tried:** the [brokers' windows and overload reports](election-collapse.md), which were kept, and the lower admission limits described there.

The run was repeated at an eighth of the size: 5 controllers, 8 brokers, 252 partitions and a recorder on 4 cores, for 40 s. The recorder resolved every `UNKNOWN`.
Other work shared those cores, so the runs vary greatly. The builds alternated, except for the last two runs at 5,000/s. No history was checked, and no commit call took over 9.3 s.

| Checkouts/s | Build | Committed | `UNKNOWN` | Resolutions over 10 s | Longest resolution, s |
|---|---|---|---|---|---|
| 5,000 | 0.2.0 | 40,463; 44,238; 48,227 | 16,430; 14,961; 13,055 | 9,738; 3,298; 0 | 20.8; 15.2; 8.4 |
| 5,000 | 80e552f1 | 7,094; 5,389; 17,211 | 20,576; 20,999; 15,153 | 0; 0; 47 | 9.5; 6.2; 10.8 |
| 5,000 | the same, with unlimited windows | 13,847; 32,124 | 11,190; 14,840 | 1,740; 0 | 11.2; 7.5 |
| 2,000 | 0.2.0 | 47,833; 45,579 | 3,738; 6,590 | 0; 0 | 3.7; 7.0 |
| 2,000 | 80e552f1 | 33,852; 40,664 | 5,812; 7,019 | 0; 0 | 5.6; 5.4 |

Late resolutions are rarer, but remain. **Every run committed fewer calls than 0.2.0.** The windows may explain a part of that; the cause is not confirmed.
At 2,000/s, all calls committed after 21 s with 0.2.0, and after 24 to 28 s now. At 5,000/s, no build reached that state within the run.

**Test:** `ControllerOverloadTest.commitsEveryAdmittedCallOfAColdStartIntoLoad`, expected to fail, shows the `UNKNOWN` answers. `resolvesInTimeWithLessCapacityThanAnIdleClusterUses` shows a late resolution.

## Release 0.5.0

The script `cold-start-collapses` gives 15,000 checkouts/s to seven new nodes on two cores. With the credit rule of 8178240d, **no admitted call ended as `UNKNOWN`**, in one run with the warm-up and one without.
It still fails, because the first 15 s commit only 7% and 26% of the final rate. Admission adds no capacity, and the unfinished warm-up competes with the load for its first 5 to 9 s.

**Tried, and not kept:** a smaller pool of credit in the gateways. In the simulated test, 512 KiB left 271 `UNKNOWN` answers, 64 KiB left 7, and 16 KiB none, with 86 commits instead of 60.
A pool that starts at 16 KiB and grows with the outcomes would thus pass it. It was not built, because it would pace the first bursts of every new cluster, and real processes no longer show the `UNKNOWN` answers.
