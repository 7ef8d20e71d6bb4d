# Stock consumers stall when all their brokers fall silent

Consumers of Java 3.9, Java 4.4 and librdkafka read only partitions that one of three zones leads. That zone's packets are then dropped, or its brokers get SIGSTOP with `FAULT=pause`.
Each consumer must receive a later record within 15 s. The script passes with the recommended settings, and `run.sh default.*` fails.
With `ZONE_SIZE=6 LEADER_COUNT=2`, a consumer can choose several silent brokers in turn, and then exceeds that limit.
`LOG_LEVEL=debug WORK_DIRECTORY=DIRECTORY` keeps the clients' connection logs.
