loss

# With fixTxOffsets, one offline partition makes a transactional listener skip the records of healthy ones

- **Promise:** I2. docs/kafka-compatibility.md (Consumer groups) recommends `fixTxOffsets`, and the starter accepts it.
- **Trigger:** Spring Boot 4.2.0 with Spring Kafka 4.2.0, kafka-clients 4.4.0 and default timeouts. The application restarts while one input partition is offline, and the outage lasts another 145 s. No application code throws.
- **Cause:** after each poll, Spring Kafka 4.2's `savePositionsIfNeeded` calls `position()` for every assigned partition. For the offline one, whose committed offset awaits validation, that throws a `TimeoutException` after 60 s. The container logs "Consumer exception" and drops the polled records, and the starter does not rewind (as in `spring-skips-poll-after-exception`). The first 60 s pass in the rebalance listener, so an outage of 80 s loses nothing. By reading, Spring behaves the same on Kafka.
- **Expected:** `order-1 order-2 order-3 order-4 refund-1`.
- **Observed:** `order-1 order-4 refund-1`.
- **Repeats:** 2 of 2 runs. `CONTROL=1` leaves `fixTxOffsets` off, and passes.
