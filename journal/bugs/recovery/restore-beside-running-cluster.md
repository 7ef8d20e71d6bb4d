# A trial restore contacted the original brokers

- **Found by:** an independent tester of the operator's tools.
- **Showed:** all nodes of a restore at other addresses set their logs aside.
- **Cause:** the file `witnesses` and the metadata hold the original addresses.
- **Fix:** a restore drops the witnesses' addresses, and stores the backup's runs in `backup-runs`. A restored node
  opens no connection to a broker whose registration is from one of them. See also [the late
  node](late-node-erases-restored-cluster.md).
- **Cost:** one file. Clients of the trial still see a broker's original address until that broker has registered again.
- **Test:** `ConflictingHistoryTest.restoredNodesDoNotContactTheBrokersOfTheBackup`.
