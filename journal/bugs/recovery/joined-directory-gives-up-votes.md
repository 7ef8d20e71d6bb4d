# A current directory gave up its votes after a power loss

- **Found by:** a reviewer of simulation seeds 80000676 and 80001882. [An earlier fix](old-copy-discards-a-current-disk.md) caused it, and no release had it.
- **Showed:** controller C's disk was replaced while its link to B was down. All nodes but B lost power. C restarted, took a new directory id, and B and C had no majority without A.
- **Cause:** B reported that it knew only another directory of C. That was C's predecessor, but C took it for a successor.
- **Fix:** before a directory first serves, it stores the ids of all directories that its witnesses are or know. It ignores their later notices. A copy of a replaced disk is still renewed, by the notices of directories that joined after it.
- **Rejected:** requiring a majority of notices, which would miss an old copy while one controller is down.
- **Cost:** the file `earlier-directories`, and a field in an unreleased message.
- **Test:** `NodeIdentityTest.directoryThatJoinedDuringALinkFailureKeepsItsVotes`.
