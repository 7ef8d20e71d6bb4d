# A replay charged twice if the order's timestamp was ahead

- **Found by:** an independent tester of the clients.
- **Showed:** with a key retention, `processRecord` ran again once the claim had expired.
- **Cause:** the timestamp served as the claim's creation time, and a completed record was claimed again.
- **Fix:** [completed records are not claimed](at-most-once-replay-processes-completed.md). A timestamp over an hour ahead counts as of any age, so no claim precedes its timestamp by more than the default resolve window.
- **Cost:** with a key retention or after a loss, records that are dated over an hour ahead are reconciled.
- **Test:** `AtMostOnceConsumerTest.doesNotProcessACompletedRecordWhoseClaimHasExpired` and `doesNotDateAClaimByATimestampThatIsHoursAhead`.
