# A SCRAM user with a non-ASCII name could be created, but could not log in

- **Found by:** reading.
- **Cause:** the pattern for names in Kafka's SCRAM parser allows only ASCII.
- **Fix:** creating such a user is refused with that reason. Existing ones can still be changed and deleted.
- **Test:** `NativeSecurityIT.refusesAUserNameThatScramCannotTransmit`.
