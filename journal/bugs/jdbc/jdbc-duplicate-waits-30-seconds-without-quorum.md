# A call whose statements failed waited 30 s without a quorum

- **Found by:** an independent tester of `verdict-jdbc`.
- **Showed:** a retried order returned `Unknown` after 30 s, although the database had answered at once.
- **Cause:** the lookup of its key had the admin client's timeout.
- **Fix:** the lookup has the producer's `commit.timeout.ms`, or what an aborted commit has left of it.
- **Test:** `JdbcCommitterIT.looksUpAKeyOnlyUntilTheCommitTimeout`.
