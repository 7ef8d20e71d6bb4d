# A Spring batch listener with `asyncAcks` stalled after naming an aborted record

- **Found by:** an independent reviewer of the Spring starter's fixes.
- **Showed:** after an outage, orders 20 to 59 were not delivered.
- **Cause:** the seek to the named record did not reset the pending acknowledgments, so the container stayed paused.
- **Fix:** the handler first discards those of the whole poll. Spring commits the offsets before the named record.
- **Test:** `ListenerErrorHandlerTest.redeliversFromANamedRecordWithAsyncAcks`.
