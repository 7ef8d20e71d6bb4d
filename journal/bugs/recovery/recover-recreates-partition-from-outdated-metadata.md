# `recover` recreates a partition by outdated metadata (open)

- **Found by:** an independent reviewer of [the confirmation of placements](recover-trusts-metadata-without-quorum.md).
- **Showed:** the answering controller had missed an added replica, whose broker was down. The quorum returned during the command, which recreated the partition empty. All 1,000 records were in `__recovered-1` after a repetition.
- **Cause:** a quorum confirms the placements only if some partition has a survivor.
- **Fix:** none was built. Confirming them for lost partitions too is untried.
- **Test:** none.
