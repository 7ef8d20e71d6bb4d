wrong answer

# A transactional Spring listener gets the prefetched records of lost partitions

- **Promise:** exactly once in a transactional container.
- **Trigger:** `group.protocol=consumer`, kafka-clients 4.2.0 and calls that exceed `max.poll.interval.ms`.
- **Expected:** the listener gets only records of partitions that it owns, and each order has one charge.
- **Observed:** it gets records directly after the callback that reported their partitions as lost. That causes [the rare duplicates](../spring-repeats-records-after-second-departure/README.md), and this script detects it far more often.
