# `recover` hides the compacted records of a partial copy (open)

- **Found by:** a developer, with an independent reviewer's script for another lead.
- **Showed:** the only survivor had copied over 80 MB of a compacted partition. After the recovery, consumers got 2,536 records of 10 kB. `recover` had listed it as incomplete.
- **Cause, from reading only:** its chunks end below its first uncompacted write, so `Retention.getLogStartOffset` starts the partition at that write.
- **Fix:** none was built. A reader would have to cross the missing range, and [could then get overwritten values](bug-full-follower-resurrects-overwritten-values.md).
- **Test:** none. Three simulator scenarios served the copied records, and two variants of the script failed in their setup.
