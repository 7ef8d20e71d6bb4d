# `backup verify` reported an unavailable store like damage

- **Found by:** an independent tester of the backups, by reading.
- **Showed:** three replies with status 503 ended it with exit code 1, which means damage. They also ended a restore.
- **Cause:** these commands had only the SDK's retries, and every exception had the same exit code.
- **Fix:** `list`, `verify`, `restore` and the start of `follow` repeat a failed call for 30 s. After that, `verify` exits with 4. A store that fails its first two listings still ends each command at once, which reveals a wrong URL or credential.
- **Cost:** a script that expects exit code 1 for an unreadable store gets 4.
- **Tests:** `S3CommandsIT.continuesAfterMoreFailuresThanTheSdkRetries` and `S3CommandsIT.doesNotReportAnUnavailableStoreAsDamage`.
