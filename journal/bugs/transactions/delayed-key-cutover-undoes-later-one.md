# A delayed key cutover replaces a later one

- **Found by:** an independent tester of the migration from Kafka.
- **Showed:** a cutover with too early a time timed out, and the operator declared the correct one. The first request then arrived, and an old order committed again.
- **Cause:** `DeclareKeyCutover` had no order, so the last arrival won.
- **Fix:** the request states the number of cutovers that it expects, and the shard otherwise answers with its committed count. Only a call that is still running repeats the request with that count. No timer takes part.
- **Other requests of release 0.4:** quotas go through `AdminConflicts`, and an acknowledgement names its loss. The reads and cuts of a backup change no state that a later request sets.
- **Cost:** two tagged fields, and one more round trip when a cutover is replaced. The command of release 0.4 sends no count, so it can declare only the first cutover. A first version accepted its requests unconditionally, which kept the bug for that command.
- **Test:** `KeyCutoverTest.delayedDeclarationDoesNotReplaceALaterOne`.
