# A metadata leader that received nothing marked healthy brokers as down

- **Found by:** simulation seed 940003653.
- **Showed:** a commit ended as `UNKNOWN` with `NO_QUORUM`, although every quorum was intact.
- **Cause:** the leader took the brokers' silence for their failure. Its own broker counted as a witness, which halved the timeout, so the check for a silent majority came too late. It could still send the entry, and its successor committed it.
- **Fix:** on the metadata leader, a silence counts only if a majority has confirmed the leadership during its second half (`BrokerLiveness.getSilentStatus`). The confirmations are those that the leader makes every 150 ms anyway. An exit and a report of the broker's peers need none.
- **Cost:** none while the confirmations arrive.
- **Test:** `IsolatedMetadataLeaderTest.marksNoOtherBrokerAsDown`.
