# Large metadata rolled its log after every change

- **Found by:** a lead from reading the code, confirmed in the simulator.
- **Showed:** with over 1 MiB of metadata, each interval of 10 s with one small change wrote a new snapshot. The log then kept only the last three of those intervals, so a replica that lagged further needed the whole snapshot.
- **Cause:** `Controller.trimLog` compared the segment's size with its limit, and that size includes the snapshot at its head.
- **Fix:** it counts only the entries.
- **Cost:** none.
- **Test:** `MetadataLogRetentionTest`.
