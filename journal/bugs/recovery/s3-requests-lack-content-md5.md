# Some S3 stores refused every upload or every deletion

- **Found by:** an independent tester of the backups.
- **Showed:** with the rule of an Object Lock bucket, every upload got status 400. With MinIO of 2024, every deletion did, so each retention period added a full copy.
- **Cause:** uploads had no checksum header, and deletions had the SDK's CRC32 instead of `Content-MD5`.
- **Fix:** both carry `Content-MD5`. A proxy applied the two rules in the reproductions, and Amazon S3 itself was not used.
- **Cost:** the archiver computes the MD5 of each object. A failed deletion still shows only in the archiver's output, and not in `verdict health`.
- **Test:** `S3StoreTest.sendsContentMd5WithAnUploadAndADeletion`.
