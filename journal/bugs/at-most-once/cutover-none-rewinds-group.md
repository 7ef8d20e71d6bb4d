# `cutover --none` rewinds a group, which charges its orders again

- **Found by:** an independent tester of the change that requires a cutover on [topics of unknown origin](new-group-without-evidence-charges-again.md).
- **Showed:** a group changed from a plain consumer to `AtMostOnceConsumer`. The manual advised `--none`, and 12 orders got 21 charges.
- **Cause:** the declaration replaced the group's offsets with the log's start, and the records below them have no claims.
- **Fix:** `--none` is refused while the group has another consumer's offset above the log's start. The error prints those offsets for `--offsets`.
- **Cost:** a deliberate rewind needs explicit offsets.
- **Test:** `AtMostOnceConsumerTest.refusesToDeclareThatAGroupWithOffsetsHasProcessedNothing`. It tests the new check, and the tester's script shows the bug without it.

## After an earlier cutover

- **Found by:** a tester of that fix, by reading.
- **Showed:** `--none` after `--offsets 0=10` was accepted, and 12 orders got 22 charges.
- **Cause:** the check ignored every offset that has a completed range, although the records below a cutover have no claims either.
- **Fix:** a cutover above the log's start, in either of the consumer's groups, refuses `--none` too. `--offsets` still corrects it.
- **Test:** `refusesToDeclareThatAGroupWithACutoverHasProcessedNothing`, and the script `cutover-none-undoes-earlier-cutover`.
