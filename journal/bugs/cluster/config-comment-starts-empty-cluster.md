# A comment after `data.dir` starts a node with an empty directory

- **Found by:** an independent tester of the configuration.
- **Showed:** with `data.dir=data ; NVMe`, a single node founded a new cluster, and answered `NOT_FOUND` for a committed key.
- **Cause:** only `#` and `//` after whitespace counted as a comment.
- **Fix:** `PropertiesFile` refuses the comment syntax of properties, INI, C, SQL and XML files beside whitespace. Without whitespace, `data#NVMe` is ambiguous, so `DirectoryNames` creates no directory with `#`, `;` or `!`, and opens one that exists.
- **Cost:** a value that really has such text must come from an environment variable.
- **Tests:** `PropertiesFileTest` and `DirectoryNamesTest`.
