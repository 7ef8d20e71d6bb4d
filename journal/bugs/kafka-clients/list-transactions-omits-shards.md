# ListTransactions omitted shards while a broker was demoted

- **Found by:** an independent tester of the clients and connectors.
- **Showed:** after one pause of 0.6 s, `Admin.listTransactions` succeeded with 16 of 24 open transactions.
- **Cause:** the shards were divided among all live brokers, but Metadata responses omit a demoted broker that leads nothing, so no client asked it.
- **Fix:** both use one list, and a broker answers `COORDINATOR_NOT_AVAILABLE` unless the metadata leader confirms that its list is current.
- **Limit:** as in Kafka, the list is no snapshot: it can miss or repeat ids if a broker fails or returns between the client's Metadata request and its ListTransactions requests.
- **Test:** `KafkaRedirectionTest.listedBrokersListEveryTransactionalIdWhileOneIsHidden`.
