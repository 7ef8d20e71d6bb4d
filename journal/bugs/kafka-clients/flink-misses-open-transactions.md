# Flink left transactions open

An independent tester of the clients and connectors restarted a `POOLING` sink of 110 subtasks with one. Ten transactions stayed open and blocked all
readers. Flink aborts those that DescribeProducers lists, and that list ended at 100 per partition.

The limit now omits only native transactions. The response grows with the stock ones, which the producer limit bounds.

Test: `DescribeProducersTest`.
