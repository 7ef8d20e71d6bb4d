# A running consumer's commit undoes the rewind of a recreated partition (open)

- **Found by:** an independent tester who reviewed the fixes of restore and `recover`.
- **Showed:** a consumer polled before `recover` and committed after it. Its group got 51 of the 60 records of a later transaction.
- **Cause:** `OffsetOrigins.addOrigin` stores the Raft group id at the time of the commit. The request does not identify the log that was read.
- **Mitigation:** the manual and the command's output tell the operator to stop the consumers first, and to reset offsets beyond a partition's
  end afterwards. With the reset alone, the tester's script delivers 60 of 60.
- **Rejected:** refusing an offset beyond the log end, which fails once new records pass it.
- **Next design:** store the highest Raft group id with each member when it joins. A coordinator that loads a member older than a recreated
  partition fences it, and refuses its commits there until it has fetched the offset again. A consumer that uses `assign` has no membership,
  and would still have to be stopped. This was not attempted.
- **Test:** `OffsetRecoveryTest.keepsRewoundOffsetAfterACommitOfAnEarlierMember`, which is expected to fail.
