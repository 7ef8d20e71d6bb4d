# A changed topic setting refused the retry of a stored batch

- **Found by:** an independent reviewer, for a forgotten producer; by reading, for transactions.
- **Showed:** after `max.message.bytes` was lowered, or compaction required keys, the retry got `MESSAGE_TOO_LARGE` or `INVALID_RECORD`.
- **Cause:** both checks precede duplicate detection, and [exempted](lowered-size-limit-duplicates-retry.md) only a known idempotent producer.
- **Fix:** they exempt every used sequence: of a forgotten producer, a stock transaction and a native one.
- **Other checks before duplicate detection:** routing, overload and producer checks are retriable or end the transaction, and a batch's format cannot change. A revoked ACL still refuses
  the retry, as in Kafka, since an answer would reveal the partition's contents.
- **Cost:** none.
- **Tests:** `IdempotentSequenceTest.retryOfAForgottenProducerIsExemptFromAChangedSetting`, `CompactionTest.nativeRetryIsExemptFromALoweredSizeLimit` and `RegisteredTransactionTest.retryIsExemptFromAChangedSetting`.
