# The registry's sweep aborted live producers' transactions

An independent tester of the core returned a leadership to a broker after 23 minutes, and open transactions were aborted as `PRODUCER_LOST`.
`ProducerRegistry` removed entries by the age of their last check, and with them the connections that show a producer to be alive.

An old entry that is in use is now checked again instead. Keeping it unchecked was rejected, since it might never be found fenced. The cost is that check.

Test: `ProducerRegistryTest.producerWithAnExpiredAnswerKeepsItsTransaction`.
