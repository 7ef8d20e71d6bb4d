hang

# The starter's request.timeout.ms stops a listener that sets its own fetch.max.wait.ms

- **Promise:** I2, and docs/integration.md ("Add the starter, and keep your configuration"). New in c733fbb0.
- **Trigger:** `@KafkaListener(properties = {"fetch.min.bytes=65536", "fetch.max.wait.ms=10000"})`, less input than `fetch.min.bytes`, and no fault.
- **Cause:** `ConsumerDefaults.resolveSettings` derives `request.timeout.ms` (5 s) from the consumer factory's `fetch.max.wait.ms`. A listener's or container's properties override the wait later, and keep that timeout. Each fetch then times out before the broker answers.
- **Expected:** orders 1 to 3 are processed after 10 s.
- **Observed:** none in 60 s, with 11 request timeouts. The consumer also rebootstraps and rejoins its group repeatedly (generation 11 after a minute).
- **Repeats:** 2 of 2 runs. `CONTROL=1` sets Kafka's default `request.timeout.ms=30000`, and passes.
