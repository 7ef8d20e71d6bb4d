other

# One exception after `sendOffsetsToTransaction` now stops the loop of release 0.4.0's manual for 60 s

- **Promise:** docs/client-guide.md (Consume, transform, produce), in both releases: "After `Aborted`, `Unknown` or an exception, continue from the group's offsets."
- **Trigger:** the application's code throws between `sendOffsetsToTransaction` and the commit, and it resubscribes without an abort. No fault.
- **Expected:** the next attempt commits, as with release 0.4.0.
- **Observed:** 19 attempts abort, until `transaction.timeout.ms` ends the abandoned transaction (60 s, and up to 15 minutes). Nothing is lost or repeated.
- **Cause:** `OffsetOrder`. The journal accepts this cost, and the guide's last bullet now asks for an abort, but its first bullet and its example do not abort. It needs at least an upgrade step.
- **Repeats:** 2 of 2 runs. `CONTROL=1` passes, and so does release 0.4.0 with the exception.
