# A commit stayed in doubt while the bootstrap server was down

- **Found by:** an independent tester of the clients and connectors.
- **Showed:** `VerdictKafkaProducer` threw `CommitInDoubtException` repeatedly while other clients committed.
- **Cause:** it opened its admin client at the first commit in doubt, from the configured `bootstrap.servers`.
- **Fix:** that client starts from all nodes that the producer knows.
- **Test:** `VerdictKafkaProducerIT.opensItsAdminClientAfterItsBootstrapServerHasStopped`.
