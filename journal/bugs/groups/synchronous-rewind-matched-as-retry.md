# librdkafka's rewind can count as a retry, and succeed unstored

Release 0.4.0 [replaces this mechanism](../../decisions/offset-commits.md). The rest describes release 0.3.0.

- **Found by:** an independent reviewer of earlier fixes.
- **Showed:** a member committed offset 10 in a transaction, 20 three times asynchronously, 60 in a transaction 100 ms later, and then 20 synchronously.
  The last call succeeded and the group stayed at 60, in 21 of 365 rounds.
- **Cause:** the rewind has the same bytes as the retry of a refused call. The broker drops a superseded retry, so that it cannot undo the transaction.
- **Tried:** a request counted as ambiguous whenever the real retry could not write its offset. That still lost 9 of 189 rounds, and was dropped.
  Refusing every such request would still leave the retries of two equal calls indistinguishable.
- **Why the cause stays:** without it, a retry undoes a transaction's offset in an application that never rewinds, which is the more common case.
- **Tests:** the three `PipelinedCommitTest.rewind*` cases that the README lists, expected to fail.
