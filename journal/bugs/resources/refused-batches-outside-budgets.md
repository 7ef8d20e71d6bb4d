# Connections remembered refused batches outside every budget

- **Found by:** a review of the memory budgets. No exit was observed.
- **Cause:** `BatchPipelines` keeps an entry for each producer and partition whose last batch got a retriable error. Its limit of 10,000, about 5 MB, applied to each connection.
- **Fix:** beyond the first eight, the entries count against a fair share of the budget `KAFKA_SESSIONS`. A connection that exceeds its share is closed, as it was at the former limit.
- **Cost:** while that budget is full, a producer with refusals in more than eight partitions must reconnect.
- **Test:** `BatchPipelinesTest`.
