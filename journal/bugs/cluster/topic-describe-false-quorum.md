# `topic describe` showed a quorum for an offline partition

- **Found by:** an independent tester of the operator's tools.
- **Showed:** after the leader of a two-replica partition returned with an empty disk, `health` reported it offline, but `QUORUM` was `yes`.
- **Cause:** the column counted live brokers, and a broker with an empty disk is not a voter.
- **Fix:** the command also asks each leader, as `health` does. `VerdictAdmin.describeTopic` still counts live brokers, as it documents, and so does the command for a 0.2 leader.
- **Cost:** a leader that does not answer delays the command by 5 s, and its partitions show `no`.
- **Test:** `TopicQuorumIT`.
