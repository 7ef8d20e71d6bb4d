# A trial restore's HTTP service acted on the original cluster

- **Found by:** an independent tester of the operator's tools.
- **Showed:** after a staggered start, `/v1/resolve` on the trial's controllers closed keys in the original cluster.
- **Cause:** [the exclusion of the backup's brokers](trial-restore-contacts-original-brokers.md) applied only to the node's own connections. The HTTP service's clients connected to the original's brokers, and reached its controllers through them.
- **Fix:** those clients get the same exclusion. Rejected: hiding the addresses from every client, because `recover` needs them while brokers cannot register.
- **Test:** `BackupIT.httpServiceDoesNotContactTheBrokersOfTheBackup`.
