loss

# A constructed Spring container still skips records if its producer factory is no bean

- **Promise:** without `installHandler`, a transactional container stops with an `Error` after its first failed transaction (docs/integration.md).
- **Trigger:** the container's producer factory comes from `new KafkaTemplate<>(factory, overrides)` during the start, or from `new VerdictProducerFactory`. The controllers lose their quorum for 30 s.
- **Cause:** `ListenerConfigurer.start` enables `RollbackGuard` only for factory beans, and an earlier copy has inherited `guardsRollbacks=false`.
- **Expected:** every order is charged, after a restart of the container.
- **Observed:** two orders are skipped, in 3 of 3 runs. The control passes.
