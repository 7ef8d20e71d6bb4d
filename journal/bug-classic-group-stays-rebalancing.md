# A classic group was not stable 90 s after its last fault (open, seen once)

- **Found by:** a stress run that followed a tester's lead of groups that stall in `PreparingRebalance`.
- **Showed:** librdkafka members with a session timeout of 6 s were killed and restarted, while brokers paused for 0.5 to 3 s. Once, a `cooperative-sticky` group of three clients was in `CompletingRebalance` with four members 90 s later. The brokers logged no warning.
- **Tried:** 13 more runs with client logs and up to 16 groups all became stable within 10 s. The cause is unknown, and may be in the client. Apache Kafka was not compared. There is no test.
