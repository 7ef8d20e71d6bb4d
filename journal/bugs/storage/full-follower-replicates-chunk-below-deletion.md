# A full follower replicates a chunk below its deleted offsets (open)

An independent reviewer of the fixes for full followers showed [this bug](../recovery/catch-up-recovery-serves-overwritten-values.md) on real processes, in one run.
If the follower's backlog exceeds the space that it freed, the exposure lasts as long as its disk is full.

[Freeing a full follower's space](full-follower-misses-deletion.md) added this trigger. That fix stays: its bug needed only one full disk, whereas this one also needs the loss of a majority of disks.
