# Journal

The journal records why Verdict is built as it is, including what was tried and failed. An entry describes the code
at the time of its writing, so it may name classes that have since been renamed or deleted. The [manual](../README.md#documentation) describes today's product.

| Directory | Contents |
|---|---|
| `decisions/` | One file for each design decision: the problem, the options with their numbers, and the choice |
| `experiments/` | Measurements and comparisons |
| `bugs/AREA/` | One file for each bug: its trigger, cause and fix |
| [`reproductions/`](reproductions/README.md) | Testers' scripts that show bugs on real processes |

## Decisions

- [Aborting a commit that waits for a straggler](decisions/abort-the-blocker.md)
- [Appointed partition leaders](decisions/appointed-leaders.md)
- [Claiming each record when its call starts](decisions/asynchronous-at-most-once-consumer.md)
- [A consumer that charges once](decisions/at-most-once-consumer.md)
- [Batched replication](decisions/batched-replication.md)
- [The critical path of the CI](decisions/ci-critical-path.md)
- [Isolating the client's libraries](decisions/client-isolation.md)
- [Commits have priority over bulk work](decisions/commit-priority.md)
- [Back pressure for Kafka's producers](decisions/stock-back-pressure.md)
- [The commit protocol and the storage of outcomes](decisions/commit-protocol.md)
- [Relaying commits through brokers](decisions/commit-relay.md)
- [Compaction](decisions/compaction.md)
- [Consumer groups](decisions/consumer-groups.md)
- [Leading the elected groups from controllers that serve well](decisions/controller-leadership.md)
- [A shard's failover in six hops](decisions/shard-failover.md)
- [A loaded shard returns late after a fault](decisions/deferred-shard-return.md)
- [Credits](decisions/credits.md)
- [Credits by feedback, and surges in the producer](decisions/credit-feedback.md)
- [The disk's queue, and work that yields to it](decisions/disk-queue.md)
- [What a producer costs](decisions/producer-costs.md)
- [Delayed and repeated requests](decisions/delayed-requests.md)
- [Brokers get producer epochs in lists](decisions/epoch-lists.md)
- [One packet budget per controller](decisions/controller-packet-budget.md)
- [A flood of lookups](decisions/lookup-floods.md)
- [The number of event loops](decisions/event-loop-count.md)
- [Event loop pacing](decisions/event-loop-pacing.md)
- [Explaining a commit without an index](decisions/explaining-a-commit.md)
- [Fault injection on real processes](decisions/fault-injection.md)
- [Which cases after lost disks are outside the fault model](decisions/fault-model.md)
- [Spacing the fsyncs](decisions/fsync-spacing.md)
- [Ticks for writes](decisions/write-ticks.md)
- [Who drives a commit](decisions/gateway.md)
- [Audit, log positions, full disks and a review of the coordinator](decisions/hardening.md)
- [One diagnosis for health, metrics, logs and the status page](decisions/health-diagnosis.md)
- [The history check and the measurement of checkout latency](decisions/history-check.md)
- [Commit over HTTP](decisions/http-commit.md)
- [The HTTP service](decisions/http-service.md)
- [The independent check](decisions/independent-check.md)
- [Committing a database transaction with the records](decisions/jdbc-commit.md)
- [Every KIP-848 join gets an unused epoch](decisions/join-epochs.md)
- [Kafka's Producer interface on the native client](decisions/kafka-producer-interface.md)
- [How brokers answer each Kafka client](decisions/kafka-client-rules.md)
- [The Kafka protocol](decisions/kafka-protocol.md)
- [Transaction protocol V1, for librdkafka](decisions/kafka-transactions-v1.md)
- [One broker is the leader of every partition for kafkajs](decisions/kafkajs-proxy.md)
- [A cutover time for idempotency keys](decisions/key-cutover-time.md)
- [One filter in front of the key store](decisions/key-filter.md)
- [The idempotency key store](decisions/key-store.md)
- [Partition leadership follows service](decisions/leadership-follows-service.md)
- [Routing around a failed link](decisions/link-routing.md)
- [Load is not failure](decisions/load-is-not-failure.md)
- [A manual for a newcomer](decisions/manual.md)
- [Memory budgets](decisions/memory-budgets.md)
- [Messages whose size depends on users' data](decisions/message-sizes.md)
- [Native client](decisions/native-client.md)
- [Recovery is offline](decisions/offline-recovery.md)
- [An offset commit is stored or it fails](decisions/offset-commits.md)
- [Version 3 is the oldest that a node speaks](decisions/oldest-supported-version.md)
- [Online backup and the standby](decisions/online-backup.md)
- [Workloads for overloads and the sale](decisions/overload-workloads.md)
- [Overload](decisions/overload.md)
- [An own Raft rather than a library](decisions/own-raft.md)
- [Splitting the flat packages](decisions/package-layout.md)
- [Transactions inside a partition](decisions/partition-transactions.md)
- [Placement, failover and metadata distribution](decisions/placement-and-failover.md)
- [Leaders and gateways in a preferred rack](decisions/preferred-racks.md)
- [Evidence of a quorum](decisions/quorum-evidence.md)
- [Byte-rate quotas](decisions/quotas.md)
- [When to resend](decisions/resends.md)
- [Rollbacks of the whole cluster](decisions/rollbacks.md)
- [Security and hostile input](decisions/security.md)
- [Sequence state follows the traffic](decisions/sequence-expiration.md)
- [One WAL per node, segments per group](decisions/shared-wal.md)
- [Costs in the simulator](decisions/simulator-costs.md)
- [A slow transaction delays only itself](decisions/slow-transactions.md)
- [The Spring starter refuses listeners that it cannot make safe](decisions/spring-listener-forms.md)
- [Where the state log lives](decisions/state-log-placement.md)
- [Which faults of stock clients no broker can remove](decisions/stock-client-limits.md)
- [Modules and state types](decisions/structure.md)
- [Tagged optional fields](decisions/tagged-fields.md)
- [The timing model and the cluster version](decisions/timing-model.md)
- [Why checkouts still waited for earlier transactions](decisions/waiting-for-earlier-transactions.md)
- [A broker's failure aborts the attempts that wait for it](decisions/withdrawn-attempts.md)
- [A node compiles its code on a scratch cluster](decisions/warm-up.md)
- [Wire codec](decisions/wire-codec.md)

## Experiments

- [Alternating runs against the previous release](experiments/alternating-runs.md)
- [The baseline](experiments/baseline.md)
- [Batched shards](experiments/batched-shards.md)
- [Other traffic, against the previous release](experiments/breadth.md)
- [CPU per checkout on one machine: what is left is spread evenly](experiments/cache-misses.md)
- [The checkout's timeline](experiments/checkout-timeline.md)
- [What the fixes of 0.3.0 cost](experiments/cost-of-the-fixes.md)
- [Where a failover's time goes with Kafka's real consumer](experiments/failover-timelines.md)
- [Fault isolation on separate machines: results](experiments/fault-isolation-results.md)
- [The published figures of releases 0.1 to 0.3](experiments/figures-0.1-to-0.3.md)
- [The final figures of release 0.4.0](experiments/final-figures-0.4.md)
- [The speed work of release 0.5.0, at full size](experiments/figures-0.5.md)
- [Independent tests of 0.4 on real processes](experiments/independent-tests-0.4.md)
- [Independent tests of 0.5 after its speed work](experiments/independent-tests-0.5.md)
- [Compiler options, for the cold start and for failovers](experiments/jit-compilation.md)
- [The comparison with Apache Kafka](experiments/kafka-comparison.md)
- [Differences from Kafka, and stream processors](experiments/kafka-differences.md)
- [200 brokers](experiments/large-clusters.md)
- [Where the documents promise less than the brief](experiments/limits-of-the-brief.md)
- [The optimization loop](experiments/optimization.md)
- [Release 0.3.0 under the overload workloads](experiments/overload-baseline.md)
- [The transport's cost per checkout](experiments/transport-cost.md)
- [Packets and hops on separate machines](experiments/packets.md)
- [The partitions' cost per write](experiments/partition-path.md)
- [A broker's cost per checkout, and the dips of the peak](experiments/broker-costs.md)
- [What existing log systems do about a commit's outcome](experiments/prior-art.md)
- [The batched commit path against release 0.3.0](experiments/redesign-against-0.3.md)
- [Bugs found by CI and by following the manual](experiments/release-testing.md)
- [Separate machines](experiments/separate-machines.md)
- [The simulator's costs against real clusters](experiments/simulator-calibration.md)
- [Changing the number of controllers](experiments/controller-count.md)
- [Seeds, coverage and planted bugs before release 0.4](experiments/simulation-coverage.md)
- [Single faults on one machine](experiments/single-faults.md)
- [The soak test](experiments/soak.md)
- [Trade-offs measured both ways](experiments/trade-offs.md)
- [The stalls and lesser doubts of release 0.2](experiments/unexplained-stalls.md)
- [Regressions of the speed work in flow control](experiments/credit-regressions.md)
- [Which known issues cannot be fixed](experiments/review-of-unfixable-issues.md)
- [Where the time goes](experiments/where-the-time-goes.md)
