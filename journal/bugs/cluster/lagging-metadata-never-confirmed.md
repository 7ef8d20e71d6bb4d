# Metadata that stayed one announcement behind was never confirmed

- **Found by:** reading, and shown by a unit test only.
- **Cause:** each announcement replaced the version that `MetadataConfirmations` waited for.
- **Fix:** it also keeps the oldest version that the image has not reached.
- **Test:** `MetadataConfirmationsTest`.
