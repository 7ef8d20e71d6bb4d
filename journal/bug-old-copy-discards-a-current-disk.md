# An old copy makes a current disk discard its logs (open)

- **Found by:** simulation seed 6428. It was taken for a rollback without a witness, and the simulation avoided it. A review of the [changed tests](changed-tests.md) scripted it.
- **Shows:** every node's disk is replaced in turn. Node A is then restored from a copy of its former disk, and rejoins. Later, node B is restored from a younger copy of its
  former disk. A halts as an "old copy" and sets its logs aside. With B, two of three replicas are gone, although only one node was touched. The cluster stops, and needs `verdict recover`.
- **Cause:** A rejoins under its former directory id, because no current disk remembers that id. B's copy does, with a position of the run that A's rollback abandoned.
- **Considered, not built:** retiring a directory as soon as its node appears with another one would destroy the real disk after a start without its volume. A fix needs a
  node to take a new directory id when it learns that its directory was replaced, before it is promoted again.
- **Avoid it** as the manual says: replace a single node's disk with an empty one, never with a copy.
- **Test, expected to fail:** `NodeIdentityTest.keepsItsMajorityWhenCopiesOfTwoReplacedDisksReturn`.
