other: an unplanned promotion permanently selects a restore point whose data objects are missing

**Promise:** docs/backup.md, Promote a standby: the command checks the standby "before it changes anything". Watch it lists a store that loses its newest objects as a handled condition.

**Trigger:** the primary is lost. The store has the last manifest without its data objects, as an asynchronous copy that replicates objects in any order can. No archiver runs that could mark the chain as damaged.

**Cause:** followers stay one point behind, so their answers to the probe prove nothing about the last point. `Failover.checkStandby` reads only that point's metadata, and `Promoter.promoteStandby` writes the permanent object `promotion` without `Archive.hasObject`.

**Expected:** the command refuses before it changes anything, or selects a complete point that the followers have not passed.

**Observed:** it prints "The standby west is promoted", and exits with 0. Every follower exits with "The backup is incomplete". The only remedy is a full `backup restore` of an earlier point, in the middle of an outage.

**Repeats:** 2 of 2. With `CONTROL=1`, that manifest is missing too, and the standby starts.
