wrong answer

# Removing the comment that the new release refuses starts an empty cluster

- **Promises:** G19 (one commit per key), and the fix of `config-comment-starts-empty-cluster`.
- **Trigger:** a single node has always run release 0.4.0 with `data.dir=data ; NVMe`, so its data is in the directory `data ; NVMe`. The new release exits with "a comment after the value of 'data.dir'; the format supports neither", and the operator removes the comment.
- **Expected:** the node keeps its data, or the error says that the data is in a directory whose name includes the comment.
- **Observed:** the node founds a new cluster in `data`, and answers `NOT_FOUND` for a committed key.
- **Cause:** `PropertiesFile.checkUnambiguous` now refuses values that release 0.4.0 took literally. Its message does not show the value or the existing directory, and no upgrade step tells the operator to rename it.
- **Fix hint:** for `data.dir`, name the directory in the error and say to rename it first. Add an upgrade step.
- **Repeats:** 2 of 2 runs. `CONTROL=1` passes. Set `RELEASE_0_4_HOME`.
