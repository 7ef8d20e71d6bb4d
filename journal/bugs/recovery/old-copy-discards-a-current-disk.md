# An old copy made a current disk discard its logs

- **Found by:** simulation seed 6428. It was taken for a rollback without a witness, and the simulation avoided it. A review of the [changed tests](../tests/changed-tests.md) scripted it.
- **Showed:** every node's disk is replaced in turn. Node A is then restored from a copy of its former disk, and rejoins. Later, node B is restored from a younger copy of its
  former disk. A halts as an "old copy" and sets its logs aside. With B, two of three replicas are gone, although only one node was touched. The cluster stops, and needs `verdict recover`.
- **Cause:** A rejoins under its former directory id, because no current disk remembers that id. B's copy does, with a position of the run that A's rollback abandoned.
- **Fix:** a witness tells a starting node if it has seen only another directory under that node id. If no witness knows the directory, the node takes a new directory id,
  so no later evidence applies to it. It keeps its logs, and forgets what it has witnessed, which would vouch for other copies of the same age.
- **Rejected:** retiring a directory as soon as its node appears with another one, which would destroy the real disk after a start without its volume.
- **Cost:** a message of wire version 3. A group whose majority needs the votes of such a directory needs `verdict recover`, which can continue from the kept log.
- **Second fix:** a restarted witness knows the replacement only from its disk, which may itself be an old copy. Such notices count if they come from a majority of the controllers, and the starting directory cannot be one that has just joined: it founded the cluster, or knows only other directories of those controllers.
- **Third fix:** with fewer, the start cannot be decided. If A and B of three nodes each know only another directory of the other, and C is down, both have the same view whichever is the copy. A new id for both would take the current
  directory's votes. So a starting node whose controller majority needs such witnesses waits for a further controller, and logs why. A and B could form no quorum anyway, since neither log has the other's directory as a voter.
  A reviewer had also lost the majority in one of two runs that started all nodes at once. A refused connection to C probably ended the check early there.
- **Cost of the third fix:** if C never returns, A waits until C is replaced or `verdict recover` has run.
- **Test:** `NodeIdentityTest`: `keepsItsMajorityWhenCopiesOfTwoReplacedDisksReturn`, `keepsItsMajorityWhenCopiesReturnAfterARestartOfTheWitnesses` and `keepsItsMajorityWhenACopyReturnsToOneRestartedWitness`.
