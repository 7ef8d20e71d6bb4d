Severity: loss

# Later offsets overtake a transaction that has no commit call yet, and input is skipped

This is the lead "The check on overlapping offsets also misses an earlier transaction that has no commit call yet". It needs no credit shortage, so a fix of `later-offsets-overtake-and-skip-input` in `AdmissionQueue` alone leaves it.

- **Promise:** N7. The Javadoc of `sendOffsetsToTransaction` says that the commit returns `Aborted` "if another transaction of this producer has offsets for one of these partitions and no outcome yet". The client guide says that the client prevents the skip while the earlier transaction is undecided.
- **Trigger:** no fault. Two transactions get the offsets of consecutive polls, as with a pool of workers, and the later one commits first. The guide advises against this.
- **Expected:** the later transaction aborts.
- **Observed:** it commits. If the earlier one then aborts, the group offset is 20 with 10 of 20 output records. If it commits, the offset returns from 20 to 10.
- **Cause:** `sendOffsetsToTransaction` only buffers the offsets in `TransactionState`. `OffsetSender.addWrite` compares them with the offsets of transactions whose commit call has reached it.
- **Repeats:** deterministic, in 2 of 2 runs. With `CONTROL=1` the earlier transaction has a commit call, and the later one aborts.
