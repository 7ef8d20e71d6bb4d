# A retry was written again after `max.message.bytes` was lowered

An independent tester lowered the limit between a lost response and its retry. The Java client split the refused batch, and its records were
stored twice. [A batch with used sequences is now exempt from the limit](retry-after-deletion-duplicates.md).

Test: `IdempotentSequenceTest.retryIsExemptFromAChangedSetting`.
