# A Spring listener with a record filter skips the record of a failed future

- **Found by:** an independent reviewer of the Spring starter's fixes.
- **Showed:** an outage aborted a worker's transaction, and its order was lost.
- **Cause:** that of [the unfiltered case](spring-failed-future-commits-offset.md). The filter's adapter also hid the listener from the callback that was attempted there.
- **Attempt:** unwrapping the adapter redelivered the record in a unit test. It was dropped with that callback, which repeated commits.
- **Test:** `ListenerErrorHandlerTest.redeliversAFailedFutureWithARecordFilter`, expected to fail.

Release 0.4.0 [ends this](../../decisions/spring-listener-forms.md), and replaces the tests named here.
