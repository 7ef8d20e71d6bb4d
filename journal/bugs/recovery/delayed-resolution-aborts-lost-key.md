# A delayed resolution made a lost key abort

- **Found by:** an independent reviewer of the fixes.
- **Showed:** before `loss acknowledge`, a commit without a creation time returned `ABORTED` for a key whose commit a restore had lost.
- **Cause:** [a resolution that was delayed across the restore](../transactions/delayed-dated-query-closes-key.md) had closed the key, and only unstored keys waited for the acknowledgement.
- **Fix:** a key that was closed after the loss waits for it too.
- **Test:** `LossDeclarationTest.keyClosedAfterTheLossAbortsNoUndatedCallBeforeTheAcknowledgement`.
