# A cutover time for idempotency keys

**Problem.** After a migration, a retry of an order that had committed on Kafka committed again, unless the operator had imported its key. That also held if the caller dated the key two years before the cluster's founding.

**Design.** Each shard logs the cutover as an age, and keeps it in running time, as it keeps a loss. A dated key without a stored commit that may be older gets `EXPIRED`, which every released client handles.

| Option | Verdict |
|---|---|
| Raise the key horizon | It deletes keys, including the imported ones. It cannot precede the founding, and its margin refuses all dated keys for a minute |
| Declare a loss | It closes every epoch, withholds outcomes, and refuses undated keys until an acknowledgement |
| Compare the two wall-clock times | Exact, but requests and key handles carry only ages, so it would not protect a released client |
| A list of declarations beside the losses | Chosen. As with a loss, a key that was closed before a declaration keeps its answer |

**A delayed request** states an age that is too small. The producer's last log time bounds the delay, but an idle producer's is up to a minute old. The first version answered `EXPIRED` by that
bound, so it would have refused the new orders of an idle HTTP node for a minute. Now only a stated age beyond the cutover is `EXPIRED`. If only the bound reaches it, the attempt aborts, the abort carries a
current log time, and the retry is decided by that. Without a margin, a key within milliseconds of the cutover aborted on every retry, so a key from the following second is `EXPIRED` too.

**Rejected:** a cutover for each key prefix. A shard's coverage is asked for without a key, and a cutover in the past concerns few keys of another application.

**Tests:** `KeyCutoverTest`, and `MigrationIT`, which follows the guide from Kafka 4.4 under load.
