# `recover` emptied a partition that had moved

**Found by** an independent tester of the operator's tools. A partition was reassigned while one controller was down, and the other two then lost their disks. After `verdict recover` the partition served 0 of its 5 committed records, and `health` and `audit` passed.

**Cause.** Brokers trusted any metadata that held their registration. The recovered metadata named the former brokers as initial voters, so they founded the partition again, and the brokers with the data deleted it.

**Fix** (`MetadataRecovery`, `RecoveryPlanner`). The recovery's first entry invalidates every registration, so no broker creates or deletes a replica. The leader then asks every broker for its replicas: those in the metadata, those that send heartbeats, and those that a stored membership names. One entry then

- places each partition on the members of its most up-to-date replica, and keeps every other holder as in a reassignment;
- clears all initial voters, and appoints leaders 10,000 epochs above every stored term;
- puts the partitions that the metadata lacks into a topic `__recovered-N`;
- skips 100,000 group ids, and registers the brokers.

Before that entry, the log is padded beyond every version that a broker holds, and both entries are published as snapshots. So running subscribers replace their lost image. The dry run compares the same inventory with the survivor's whole log. My first version used the published metadata, which after a restart is only the last checkpoint, and listed intact topics as unknown.

**Rejected.**

- A new log record for the state "recovering". The cluster version regresses with the log, and the record would prevent a downgrade. A reserved request id marks the state instead, and every release keeps that in its snapshots.
- Moving unknown replicas aside. All groups share one write-ahead log, and the operator could not read them.
- A timeout for a silent broker. It may hold the only copy of a partition.

**Cost.** No format changes; five messages of wire version 3. The recovery takes at least 3 s longer, and waits for every broker, or a substitute with an empty directory. It needs this release on all nodes. A move that was in progress can end with more replicas than intended.

**Limit.** A broker that joined in the lost interval, is down, and shares no partition with a broker that answers cannot be known. Its replicas are [adopted when it returns](recover-misses-unknown-broker.md).

**Test.** `MetadataRecoveryTest`.
