# A second cluster committed a key again

- **Found by:** an independent reviewer of the fixes of restores and recoveries.
- **Showed:** empty controllers founded a cluster while every broker was down, and accepted a commit with a key and no records. The first cluster had committed that key.
- **Cause:** [the rule](empty-controllers-found-second-cluster.md) that no key counts as unused before the first broker joins covered only lookups and resolutions.
- **Fix:** such a commit is refused with `NO_QUORUM` too. A commit with records proves that a broker has joined.
- **Cost:** it waits for the first broker of a new cluster.
- **Test:** `SecondClusterTest.commitsNoKeyAgainWhileEveryBrokerIsDown`.
