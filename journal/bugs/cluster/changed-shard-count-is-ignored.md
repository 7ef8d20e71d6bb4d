# A changed `state.shard.count` was ignored without a message

- **Shows:** a controller of a cluster with five shards restarts with `state.shard.count=8`, is healthy, and logs nothing.
- **Cause:** only the founding reads the setting, because keys and handles are bound to their shards.
- **Options:** refusing to start would stop a rolling upgrade at every node that omits the setting in a cluster founded with another count, which the manual allowed.
- **Fix:** each node logs a warning with both counts when it starts. No answer depends on the setting.
- **Test:** `ShardCountIT`.
