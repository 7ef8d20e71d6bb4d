# A flush kept later calls waiting for credit until their timeout

- **Found by** an independent tester of the native producer ([script](../../reproductions/flush-keeps-calls-waiting-for-credit/README.md)). Release 0.4.0 has it too.
- **How it showed.** Behind a flush of a producer above its quota, `commitRecords` returned `TIMED_OUT` after 9 s instead of `OVERLOADED` after 5 s, and held its memory meanwhile.
- **Cause.** `AdmissionQueue` checks the wait of only its first entries. A flush is never refused, so one that lacked total credit hid all calls behind it.
- **Fix.** Such a flush moves to a queue of its own once a call would have been refused. Nothing overtakes that queue, and the calls behind it are refused as usual.
- **Test:** `CongestionTest.refusesACallAfterFiveSecondsBehindAFlushWithoutCredit`.
