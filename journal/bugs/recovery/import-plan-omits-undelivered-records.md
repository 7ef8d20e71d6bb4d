# The plan of an import listed no undelivered records

- **Found by:** a tester of `recover --import-node`, by reading.
- **Showed:** a broker failed between a commit and its marker, and a recovery without that broker lost the commit. After the import, the order was neither delivered nor listed.
- **Cause:** the plan looked for open transactions only on the nodes of the current generation, and only for shards without a majority.
- **Fix:** the inspection also searches for the transactions that are open at the end of an imported replica. The plan lists their batches under the new topic, unless [some node has their commit marker](import-drops-records-marked-elsewhere.md). One that still resolves as `COMMITTED` is delivered after all, as in any plan.
- **Cost:** an import with such a transaction reads every node's retained logs, and needs the second inspection on separate machines. A node's summary has one more tagged field.
- **Test:** `MetadataRecoveryTest.listsTheRecordsOfAnImportedBrokerWhoseCommitWasLost`, and the script `import-plan-omits-undelivered-records`.
