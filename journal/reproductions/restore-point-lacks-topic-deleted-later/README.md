wrong answer: a restore point lacks a topic that was deleted after the point's time

**Promises:** R9 and R1 (`--time` gives the last point at or before that time, with its committed records and topics), and "A deleted topic can be undone by restoring an earlier point" in docs/backup.md.

**Trigger:** a topic is deleted between a cut's hold and its last step. The script widens that window with a delay of 100 ms on the broker, but CPU load alone has also shown it.

**Cause:** `CutTaker.holdShards` takes the point's time, but `createCut` takes the metadata after `collectBounds` has returned, which can take up to the collection timeout. The point's time should be that of the metadata, or the metadata that of the hold. By reading, the same holds for ACLs, users and settings.

**Expected:** the point that `backup list --time T` selects has every topic whose deletion was requested after T.

**Observed:** "Restored node 1 as of 15:20:52.269" lacks a topic whose deletion was requested after 15:20:52.357, with its committed record. An earlier point still has it, so the operator loses a restore's duration, and no data permanently.

**Repeats:** 3 of 3, one of them without the delay. With `CONTROL=1`, each deletion begins 2 s after T, and all eight points have their topics.
