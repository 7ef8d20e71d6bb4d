# Empty controllers founded a second cluster

**Found by** an independent tester of the operator's tools. All controllers started with empty directories while the brokers ran. The new cluster was "Healthy", and resolved a committed key as `CLOSED`.

**Cause.** The founder asked only the controllers whether a cluster exists. It has no broker's address.

**Fix.** The founder waits for 1 s, in which running nodes reconnect, and founds nothing while a node with a cluster id has connected within 10 s (`ForeignNodes`). It logs those nodes.

If every broker is down or cut off at that time, the controllers see exactly what they see in a new installation, and found a cluster. A handle names its cluster, but a key does not. So a shard reports no key as unused, and closes none, until its cluster has had a broker (`KeyManager`). A former broker cannot join the second cluster. One with an empty disk can, and if all running nodes are empty, nothing distinguishes them from a new installation. Once a former broker connects, `health` fails with `SECOND_CLUSTER`.

**Rejected.** Founding only on a command, which would change the documented installation. Failing `health` for every cluster without brokers: controllers alone do resolve handles and keys.

**Cost.** A cluster's first start takes up to 1 s longer. Lookups and resolutions of unstored keys get `NO_QUORUM` until the first broker registers. The tests of the coordinator alone (`SimulatedControllers`) have no broker, and turn this rule off.

**Test.** `SecondClusterTest`.
