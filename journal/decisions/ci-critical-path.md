# The critical path of the CI

**Problem.** `.ci/run` took 925 s on 32 idle cores. Maven starts a module only after the tests of its dependencies, so the run is a chain:

| Module | Time | Sum of its test classes | Longest class |
|---|---|---|---|
| `protocol`, `runtime`, `testkit` | 54 s | | |
| `client` | 54 s | 55 s | `BlockingProducerTest`, 33 s: two cases wait 15 s each |
| `server` | 151 s | 706 s in 16 JVMs | `RandomGroupRequestTest`, 77 s |
| `simulation` | 190 s | 1,061 s in 16 JVMs | `CompactedRecoveryTest`, 135 s, which started after about 35 s |
| `cli` | 455 s | 3,066 s in 8 JVMs | `ExternalClientsIT`, 190 s |

Three modules ended with one class on an otherwise idle machine.

**Decision.** The methods of the longest simulation classes run concurrently, as do the cases that wait. The 100 seeds get half of the cores instead of a quarter.
The format check moved to the background job, and the Javadoc is built only there. No test, seed or limit changed.

| Option that was not taken | Estimated gain | Reason |
|---|---|---|
| Start the longest multi-process classes first | 41 s, by replaying their durations | Failsafe sorts by duration only with a statistics file that each run rewrites. A change of `runOrder` also reorders the methods of classes that share a cluster |
| Ten multi-process classes at a time instead of eight | 66 s, by the same replay | Each cluster gets fewer than four cores, which risks timeouts |
| Run the unit tests beside the multi-process tests | About 150 s | The simulations would take the cores of real clusters |
