# A forgotten producer's retry is written twice (partly fixed)

Found by reading. A partition forgets an idempotent producer after a day, or after 10 minutes while it has over 50,000. A batch that is still being
retried then is stored again. Reordering after the same expiration is [fixed](bug-first-batch-overtaken-and-lost.md).

Expiration only saves memory, so a partition with at most 1,000 producers now forgets none. That costs up to 64 KiB of heap per replica.

Above that count the bug is inherent. Such a retry has the same bytes as a new batch. Producer ids are unlimited and never closed, so a bounded table must forget some. A batch's
timestamps cannot date it, since the application sets them. Refusing unknown producers does not help: the Java client sends the batch again
under a new epoch. The clients' default delivery timeouts, 2 and 5 minutes, exclude the case.

Tests: `IdempotentSequenceTest.retryOfAForgottenProducerIsWrittenOnce`. `retryOfAForgottenProducerAmongManyIsWrittenOnce` is expected to fail.
