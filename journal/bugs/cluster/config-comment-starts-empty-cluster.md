# A comment after `data.dir` starts a node with an empty directory

- **Found by:** an independent tester of the configuration.
- **Showed:** with `data.dir=data ; NVMe`, a single node founded a new cluster, and answered `NOT_FOUND` for a committed key.
- **Cause:** only `#` and `//` after whitespace counted as a comment.
- **Fix:** `PropertiesFile` refuses the comment syntax of properties, INI, C, SQL and XML files beside whitespace. Without whitespace, `data#NVMe` is ambiguous, so `DirectoryNames` creates no directory with `#`, `;` or `!`, and opens one that exists.
- **Follow-up:** a node of release 0.4 may have its data in such a directory. A tester of this fix removed the comment as the error suggested, and started an empty cluster, so the error now shows the value and says to rename that directory.
- **Cost:** a value that really has such text must come from an environment variable.
- **Tests:** `PropertiesFileTest` and `DirectoryNamesTest`.
