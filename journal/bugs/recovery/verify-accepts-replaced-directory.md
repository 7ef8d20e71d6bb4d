# `backup verify` accepted the part of a replaced disk

- **Found by:** a tester, by reading, and reproduced on real processes.
- **Showed:** a broker's or a controller's disk was replaced. A later backup with the part of the former disk, which lacks everything since then, was called intact, with exit code 0.
- **Cause:** the expected nodes were compared by node id. Witnessed positions are kept by directory id, and the former directory contains all of its own.
- **Fix:** each part must have the directory id with which its node votes in the controllers' groups, or is registered as a broker. Otherwise `verify` exits with 1, and `restore` warns.
- **Cost:** a backup fails verification if it is taken before a controller with a new disk votes in every group.
- **Test:** `BackupIT.refusesThePartOfAReplacedDirectory`.
