# `txn latest` covers one epoch, and needs every partition (partly open)

- **Found by:** a review of 0.2.0's manual.
- **Shows:** after the producer's restart it answers `NOT_FOUND`, although the previous epoch committed. While any partition has no quorum it fails, although the controllers have one.
- **Cause:** a shard maps a transactional id only to its latest epoch, and producer ids are random, so the previous one cannot be derived.
  A native transaction, or a stock one below cluster version 3, is not registered, so only its partitions know that it is open.
- **No fix was built.** The first needs a new stored link between epochs. It would also let a caller take an older epoch's commit for a transaction that wrote nothing.
  Omitting the second check would report the previous commit in place of an open transaction. Omitting it only for registered epochs needs a new response from the shard.
- **The wrong answer is fixed:** an epoch without a transaction now gives `UNKNOWN` with the reason (`EXPIRED` in Java), and `NOT_FOUND` only an id that was never initialized.
  A first epoch could still get `NOT_FOUND`, but the client cannot tell one reliably: ids of old releases and native ids number their epochs differently, and a native producer's keyed transactions are on other shards.
  `KafkaClientsIT` and `LossDeclarationTest` expected the empty answer, and now expect this one.
- **Tests:** `LatestTransactionTest`; the case without a partition's quorum is expected to fail.
