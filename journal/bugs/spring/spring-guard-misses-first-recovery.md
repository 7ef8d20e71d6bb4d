# The rollback guard let a constructed container recover an aborted record

- **Found by:** an independent tester of the clients.
- **Showed:** a container whose processor has no retries and `commitRecovered` passed a valid order to its recoverer during an outage, and committed its offset.
- **Cause:** the guard acted only at the listener's next transaction, and the recovery has its own.
- **Fix:** a recovery's transaction fails with the guard's `Error` when it adds offsets, unless the starter's processor has seen the failure. The rollback also discards its dead letter.
- **Limit:** the recoverer has then run once, so what it writes outside the transaction stays.
- **Test:** `ListenerErrorHandlerTest.skipsNoRecordInAConstructedContainerThatRecoversWithoutARetry`.

The same tester had two leads from reading, which were not run on real processes:

- A pooled thread stayed exempt from the guard after its container had stopped. The stop now ends the exemption (`skipsNoRecordInAConstructedContainerOnTheFormerThreadOfAKnownOne`).
- `fixTxOffsets` commits the consumer's position although `pauseImmediate` or `subBatchPerPartition` has left records of the poll unprocessed. The starter now refuses those combinations (`ListenerFormsTest`).
