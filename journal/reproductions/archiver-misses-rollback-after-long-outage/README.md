wrong answer

# The archiver joins two histories if retention has deleted the entries that it compares

- **Promise:** no chain joins two histories.
- **Trigger:** every node returns to a snapshot of the running cluster, and the state log's retention passes the backup's end before the archiver returns.
- **Expected:** the archiver refuses the cluster.
- **Observed:** it adds a restore point to the chain of the lost history.
