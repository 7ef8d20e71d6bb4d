# Role credentials did not work, and others did not survive a renewal

- **Found by:** an independent tester of the backups, partly by reading.
- **Showed:** a web identity or an assumed role failed at the start. A failed refresh ended `run` and `follow`, and a rotated credentials file was never read.
- **Causes:** the SDK's module `sts` was missing. Some credential providers throw `IllegalStateException`, which counted as a defect instead of a failure of the store. The client read the profile files once.
- **Fix:** the distribution has `sts`, every exception of the SDK is a failure of the store, and the profile files are read again after 5 s.
- **Rejected:** the SDK's own reloading. It compares a file's modification time with that of the last read, so it misses a prepared file that is moved into place.
- **Cost:** one more library.
- **Tests:** `S3CommandsIT`, with mocks of S3 and STS, and `S3StoreTest.reportsAFailedCredentialRefreshAsAFailureOfTheStore`.
