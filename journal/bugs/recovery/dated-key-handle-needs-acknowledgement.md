# A key handle with a creation time waited for a loss's acknowledgement

- **Found by:** reading.
- **Showed:** in the simulator, the handle of a key that was created after a restore got `OUTCOME_LOST`.
- **Cause:** a handle did not show whether its call had a creation time.
- **Fix:** such a handle pads its log time with a zero byte, and is resolved with `ResolveDatedHandle`. Its log time, which precedes the key's creation, then decides alone. Rejected: a prefix `key2-`, which older clients refuse; they read the padded number unchanged.
- **Cost:** one byte per handle, and a message of cluster version 3. A new admin client waits for metadata before it resolves such a handle.
- **Test:** `LossDeclarationTest.handleOfAKeyCreatedAfterTheLossNeedsNoAcknowledgement`.
