# A stock transaction of a lost epoch holds readers until its timeout (a limit)

- **Found by:** a tester's lead, that open Kafka transactions held readers for over 12 s after a shard's recovery.
- **Showed:** in the simulator, a transaction with a timeout of 60 s blocked its partition for 51 s after the recovery, if the surviving controller lacked its epoch. If the survivor had the epoch, nobody waited.
- **Cause:** a shard answers a partition about an unknown epoch only if the inquiry asks for an abort (`TransactionManager.reportAbsence`). A partition asks for that at the timeout.
- **Not changed:** the wait is within promise 6. Answering every inquiry would end it, but that answer is not logged. It needs a proof that no shard can open such an epoch afterwards, which nobody has made.
- **Test:** `OpenTransactionRecoveryTest.readersPassAStockTransactionOfALostEpochAtItsTimeout`.
