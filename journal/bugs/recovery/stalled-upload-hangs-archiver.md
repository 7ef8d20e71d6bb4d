# One stalled upload hung the archiver

- **Found by:** an independent tester of the backups.
- **Showed:** the store stopped reading an upload. After 150 s, `backup create` was still in a socket write, and had printed nothing.
- **Cause:** a socket's timeout covers only reads. Calls on a directory had no timeout either, so a mount whose server was down had the same effect.
- **Fix:** `StallTimeoutClient` aborts a request that has transferred nothing for 30 s, and the SDK makes three attempts. It uses the Apache client, whose abort also ended a blocked TLS write on JDK 17 and 25. `TimeLimitedStore` fails a call on a directory after a minute.
- **Rejected:** a short timeout for the whole request, because a slow link would never complete an object of 8 MiB. That timeout is 10 minutes.
- **Follow-up:** the first version waited 10 s. A tester of this fix showed that a steady upload at 250 kB/s then always failed, because the socket's buffer hides its last 4 MB. The timeout is again the 30 s of release 0.4.0 (`S3StoreTest.awaitsTheResponseToABufferedUpload`).
- **Cost:** the distribution has three more libraries. The deletion of a chain in a directory still has no timeout, because it can take hours, and it delays no restore point.
- **Tests:** `S3StoreTest.repeatsAnUploadThatTheStoreStopsReading`, `S3StoreTest.completesAnUploadThatLastsLongerThanTheStallTimeout` and `DirectoryStoreTest.failsACallThatBlocks`.
