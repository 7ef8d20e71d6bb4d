# A Spring future commits an offset below that of a committed transaction

- **Found by:** the starter's fixer, while checking [the fix for late acknowledgments](spring-stale-acknowledgment-commits-aborted-offset.md).
- **Showed:** after a restart, up to 5 orders had committed twice, with and without that fix, and also without any outage.
- **Cause:** a transactional container commits each record's offset when the listener returns. When an earlier record's future completes, Spring also commits that lower offset through the consumer.
- **Fix:** none was built. Dropping the acknowledgment would leave the container paused, and acknowledging at once would remove the bound on incomplete futures.
- **Test:** `ListenerErrorHandlerTest.commitsNoOffsetBelowThatOfACommittedTransaction`, expected to fail.

Release 0.4.0 [ends this](../../decisions/spring-listener-forms.md), and replaces the tests named here.
