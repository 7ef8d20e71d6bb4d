# A Spring listener without a group id did not wait for a commit in doubt

- **Found by:** a reviewer's lead, confirmed by a unit test.
- **Showed:** its commit had the timeout `max.block.ms`, after which the container redelivers a record that may have committed.
- **Cause:** a listener's thread was recognized by its group id.
- **Fix:** a commit in doubt also looks for the container in its call stack.
- **Test:** `ListenerErrorHandlerTest.resolvesWithoutTimeoutInAListenerWithoutAGroupId`.
