# SIGTERM during a start recorded no stop

- **Found by:** an independent tester of the later fixes.
- **Showed:** the shutdown hook threw, and `backup verify` refused a sound backup.
- **Cause:** the handover read the first of a node's serving loops, and there was none.
- **Fix:** a node that does not serve has nothing to hand over.
- **Test:** `LeadershipHandoverTest`.
