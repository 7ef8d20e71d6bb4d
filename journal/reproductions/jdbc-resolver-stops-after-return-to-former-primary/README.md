hang

# After a return to a former primary, a running instance raises no alert and settles no branch

- **Promise:** I7 and I10; docs/jdbc.md: the alert "covers a promoted standby and a return to any former primary" (3de7ce19).
- **Trigger:** the primary crashes with one branch prepared, the instance commits an order on the promoted standby, and the application returns to the former primary. The instance keeps running. Each order updates one stock row.
- **Cause:** `FailoverDetector.listOtherTimelines` throws "The resolver's connection leads to a former primary" while the instance's latest branch has a higher timeline than the server. That ends every scan before `checkTimeline` and `advanceBranch`. Only a new prepared write clears it, and every write waits for the lock of the branch that the resolver should settle. The exception is not even logged, because `hasScanFailed` is already set. By reading, an idle instance is stuck in the same way until its next write.
- **Expected:** an alert, no prepared branch, and a commit of order-4.
- **Observed:** after 45 s there is no alert, the committed order-2 is still prepared and has no row, order-3 has no row, and every call fails with a lock timeout.
- **Repeats:** 2 of 2 runs. `CONTROL=1` restarts the instance at the return, and passes.
