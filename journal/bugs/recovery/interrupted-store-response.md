# An interrupted response of the store looked complete

- **Found by:** an independent tester of the backups.
- **Showed:** on JDK 17, a listing that ended after its headers made a planned promotion select an old chain permanently. A download that ended early stopped a standby with "The backup is damaged".
- **Cause:** before JDK 24, `HttpURLConnection` reports a short body as complete, and the SDK parses an empty listing as one without objects.
- **Fix:** the store uses the Apache HTTP client, which fails every short body, so the SDK repeats the request. `ListingBuffer` extends that to listings. A first fix counted the bytes itself, until [the timeout of uploads](stalled-upload-hangs-archiver.md) changed the client. A listing without `IsTruncated` is an error too, which covers a response without a length.
- **Cost:** none.
- **Test:** `S3StoreTest`.
