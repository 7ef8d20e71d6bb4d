# A librdkafka admin client hangs after a group call without a live broker

`describe_consumer_groups` starts 8 s before the only broker returns, and must succeed within 40 s. A kcat consumer that starts with it must not exit.
