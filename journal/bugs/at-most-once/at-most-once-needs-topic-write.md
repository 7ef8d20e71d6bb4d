# `AtMostOnceConsumer` did not open with its documented ACLs

- **Showed:** a bare `NOT_AUTHORIZED`, until the principal could write to any topic, even a nonexistent one.
- **Cause:** opening a producer without a transactional id needed `write` on some topic, but a claim commits only a key.
- **Fix:** `write` on some key suffices too. The client names the permission that a refused request needs (`MissingPermissions`), since the response has only an error code.
- **Test:** `NativeSecurityIT.commitsAKeyWithoutAnyPermissionOnATopic`, `namesTheMissingPermission`.
