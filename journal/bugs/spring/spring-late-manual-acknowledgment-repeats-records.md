# A late manual acknowledgment repeats the records of a transactional Spring container

- **Found by:** an independent reviewer of [the fix for late acknowledgments](spring-unsuperseded-acknowledgment-skips-record.md).
- **Showed:** a void listener acknowledged 2 s later on another thread, without an outage. After a graceful restart, a record with a pending acknowledgment committed again with `manual`, and every record with `manual_immediate`, in 2 of 2 runs each.
- **Cause:** as for futures, [with `manual`](spring-future-rewinds-committed-offset.md) and [with `manual_immediate`](spring-manual-immediate-future-commits-no-offset.md).
- **Fix:** none was built, for lack of time. With `manual`, the wrapper could ignore an acknowledgment whose offset a transaction has committed.
- **Test:** `ListenerErrorHandlerTest.commitsNoLowerOffsetForALateManualAcknowledgment` and `commitsTheOffsetsOfLateManualImmediateAcknowledgments`, expected to fail.

Release 0.4.0 [ends this](../../decisions/spring-listener-forms.md), and replaces the tests named here.
