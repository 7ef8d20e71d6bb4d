# After a restore, a producer of release 0.1 wrote to another topic

- **Found by:** an independent tester.
- **Showed:** 111 committed records for `refunds` were in `charges`.
- **Cause:** the restored metadata issued the lost topics' group ids again. A 0.1 client ignores metadata of a lower
  version, and its writes name only a group id.
- **Fix:** the first metadata entry after a restore [skips group ids](producer-ignores-restored-metadata.md), so such
  a write fails.
- **Cost:** a native client of 0.1 must be restarted after a restore to see the current metadata.
- **Test:** `LossDeclarationTest.restoreIssuesNoGroupIdAgain`.
