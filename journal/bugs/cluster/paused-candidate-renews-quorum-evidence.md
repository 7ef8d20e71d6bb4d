# A paused candidate renewed the evidence of a lost quorum

An independent tester of the core paused a candidate whose votes were in flight, and killed the other controllers. Producers admitted transactions until
5.8 s after the loss. `LeadershipRegistry` dated the evidence when the votes, or the first entry's acknowledgements, were counted.

It now dates both at the start of the term, and asks for a new confirmation at once if one is due. Announcing a leader only after that confirmation was
rejected, since it adds a round trip to each failover. Cost: a new leader's first evidence is older by the duration of its election.

Test: `QuorumEvidenceTest.votesThatAPausedCandidateCountsLateAreOldEvidence`.
