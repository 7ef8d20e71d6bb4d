# Spring redeliveries repeat committed orders at every retry (partly open)

- **Found by:** an independent reviewer of the Spring starter's fixes.
- **Showed:** while one order's partition was offline for about 20 s, 60 orders had 570 to 1,102 duplicates.
- **Cause:** two attempted fixes, for [named batch records](spring-unrelated-commit-skips-aborted-records.md) and for [failed futures](spring-failed-future-commits-offset.md), seeked to before records that had committed.
- **Fix:** both are reverted. The three listeners have no duplicates.
- **Cost:** the two losses are open again.
- **Open:** with retry topics or Spring Kafka 4.2, Spring passes a failed future to the error handler, which seeks: 1,482 duplicates on 4.2.0, as before those attempts.
  A fix must skip and acknowledge the records whose futures succeeded. That was not tried.
- **Test:** `ListenerErrorHandlerTest.repeatsNoRecordWhoseFutureSucceeded`, expected to fail.

Release 0.4.0 [ends this](../../decisions/spring-listener-forms.md), and replaces the tests named here.
