# A node that restarted under load was demoted for a slow processor

- **Found by** the benchmarks of release 0.5.0 on separate machines, in three of six runs.
- **How it showed.** A broker was demoted as `SLOW` seconds after its restart: "it uses 55% of a core for 2080 messages per second, whereas 32% have sufficed for 55015". Its leaderships then returned only after a further backoff of 30 s.
- **Cause.** [The comparison of CPU time per message](../../decisions/load-is-not-failure.md#a-slow-processor) cannot tell uncompiled code from a slow processor, and a node that restarts under load skips the warm-up. Controllers had the same mistake.
- **Fix.** For a minute after a restart, which covers the return of the leaderships, `ProvenLoad` reports no slow processor.
- **Failed attempt.** Not collecting the evidence at all would let the cold node's CPU time count as a proven load, which excuses other nodes for a minute. So only the symptom is withheld.
- **Cost.** In that minute a slow node is judged only by its round trip, as in release 0.4.0.
- **Tests:** `PartitionLeadershipTest.returnsLeadershipsOnTimeToARestartedBrokerWhoseCodeWasUncompiled`, `ProvenLoadTest.excusesARestartedNodeForAMinute` and `ControllerLeadershipTest.reportsNoSlowProcessorForTheUncompiledCodeOfARestartedController`.
  On 3 + 3 real nodes at 10,000 checkouts/s, a broker that was killed for 2 s was demoted without the fix, and not with it.
