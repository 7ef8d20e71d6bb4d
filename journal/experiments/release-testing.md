# Bugs found by CI and by following the manual

| Symptom | Cause | Fix |
|---|---|---|
| `recover --accept-data-loss` printed "Recovered." and left every partition without a leader, in about 1 run of 8. | The command lists brokers from the client's metadata. The client had drawn a controller with an empty disk as its source and would leave it after 900 ms, while `describeCluster` gives up after 1 s and then reports no brokers. A restarted survivor can also know no broker until it leads. | The client leaves an empty source at once. After recovering the metadata log, the command lists the nodes again. |
| A command that followed a kill found the data directory in use. | A process loses its command line, by which the local cluster recognizes it, before its last thread closes its files. | Stopping and starting wait for the directory lock. |
| The nodes of `cluster start` ended with the terminal. | SIGHUP. | They start under `nohup`. |

The first guess for the first bug was the directory lock. The failing assertion was a health check 120 s
later, which a lock race cannot explain; a shell loop of the same steps reproduced it in the second batch.

## Replacing a controller under another id or address

The nodes handled it at the first attempt, because a leader takes its target voters from its own
`controllers` setting. Reading the client showed the gap: it asked for the list of controllers again only
when all of them were silent, so a running client would never reach a new one, and a shard that moved there
would stay unavailable to it. It now asks a responsive controller once a second while any controller is
silent or any shard has no known leader. `ControllerReplacementIT` moves every shard to the replacement.

One run of the manual's procedures, on 5 controllers and 3 brokers at 500 checkouts/s for 150 s: replace
controller 5 by 20, restart the 7 other nodes with SIGTERM, add a broker, rebalance, drain and unregister
another. 74,304 checkouts committed and none failed; the longest took 721 ms on 12 shared cores. The history
check passed, and `audit` compared 689,022 markers without a disagreement.

## Smaller findings

- `cluster start --set` on an existing cluster was silently ignored. It is now an error.
- The sample configurations listened on all interfaces without security settings, so a node refused them.
- On JDK 25 every command printed four lines about native access.
- On 2 cores the demo's second kill came after the load had ended, because it waited for the first node's start.
- Not changed: two controllers that get SIGTERM together hand their leaderships back and forth every 50 ms
  until the 3 s limit, about 60 terms. Nothing is lost, and a rolling restart never does it.

## Tests on few cores

Every multi-process test class except `ExternalClientsIT`, `SimulateIT`, `DemoIT` and `ReleasedDataIT`, and
without the recovery test of `OperationsIT`, ran once on JDK 25 on 2 cores that other builds also used. None
failed. The slowest were `CrashRecoveryIT` (270 s) and `DiskRecoveryIT` (248 s).

## Found by running the manual and reading the commands

| Symptom | Cause | Fix |
|---|---|---|
| `cluster stop` made a broker halt with `ExceptionInInitializerError`, on JDK 17 and 25 | It inherited an offsets partition during its own handover, and so loaded Kafka's group classes inside the shutdown hook. `KafkaYammerMetrics` adds a hook, which the JVM refuses then. | Kafka's hook adder is replaced; its registry has nothing to stop. |
| `consume ... >/dev/full` exited with 0 | Any write error was taken for a closed pipe. | `consume` and `log dump` exit with 1. So does a closed pipe, which Java cannot tell apart. |
| Each killed controller left 17 MB in `/tmp` | RocksDB deletes its extracted library only at a normal exit. | It is deleted once it is loaded. |
| `data.dir=/data # SSD` started a new member in another directory | The properties format has no trailing comments or quotes. | Both are errors, except in secrets. |
| `bench` left topics named `orders` with a retention of 90 s | The workloads used the manual's topic names. | The prefix `bench-`. |
| Three commands of the fault example exited with 1 | They addressed all nodes while the first command's kill lasted. | The kill comes last. |

A line-by-line reading of `raft`, `wal`, `identity`, `coordinator`, `broker` and the producer found no
wrong answer or loss. Every defect above is in code that the simulator does not run.

## A rolling upgrade from 0.1.0

3 controllers and 3 brokers of commit 6ce0455 were restarted in turn on the new code, each followed by
the new `verdict health --wait`, while the old `bench` ran `workloads/demo`. One run each, on JDK 17.

| New code | Result |
|---|---|
| 6a69938 | `health` reported no quorum after each of the first three nodes. Admin clients sent the new `Poll`, which an old controller cannot decode. |
| 990466e, where only producers poll | Healthy after every node. 13,795 checkouts committed, none failed or was unknown, and the history check and `verdict audit` passed. |

`FormatCompatibilityTest` allows a new message, and cannot tell who sends it to whom. No test runs two
releases together, so repeat this before each release.

## A rolling upgrade from 0.1.1, and a downgrade

3 controllers and 3 brokers of ee0c07c ran that release's `bench` at 600 checkouts/s and its independent recorder. The state log kept only 16 KiB, so that a
wiped controller had to copy the stores. One run each, on JDK 17 with 006ab5b; both history checks and `verdict audit` passed.

| Steps | Committed | Failed or unknown | Longest checkout |
|---|---|---|---|
| Upgrade all nodes. Wipe a new and an old controller while versions are mixed, and one afterwards | 118,533 | 0 | 1.7 s |
| Upgrade four nodes with `cluster.version.max=1`, wipe a new controller, and return all four to ee0c07c | 118,482 | 0 | 1.9 s |

Three earlier attempts ended before their check. `run-faults upgrade` passed an option that the released recorder lacks; the steps took longer than the load on an
overloaded machine; and the old `cluster start-node` refused `cluster.version.max` in other nodes' files. For a local downgrade, set `VERDICT_CLUSTER_VERSION_MAX` instead.

## The manual's commands before 0.2.0

The shell examples of the README and `docs/` ran from fresh clones on JDK 17 and 25, with other ports and small loads, as did a backup and restore and the
checkout example. Left out were `sudo`, `mvn verify` and `install`, MirrorMaker, 10,000 seeds, and the benchmarks at full rate or on several machines.

| Symptom | Fix |
|---|---|
| Three commands lacked `--bootstrap-server`, which has no default | added |
| `log dump` printed an array as `[J@9573584` | it prints the values |
| The sizing page ran a deleted test class, and Maven exited with 0 | the page uses `scripts/measure-key-store` |
