# MirrorMaker that ran through an upgrade stopped after an idle hour

An independent tester repeated [an earlier case](mirror-maker-stops-after-abortable-error.md) with a task that started on release 0.2. The idle timeout is
extended when an epoch opens, and an idle task sends nothing that would identify it later.

Before a shard closes an idle epoch, it now reads whether it predates cluster version 3 (`LegacyEpochs`). Every such stock epoch gets 7 days, as does a native one
of cluster version 1 with a transactional id. Near the producer limit they get no extension, so Flink's single-use ids cannot fill the table.
The cost is two store reads and one more scan interval before a stock epoch is closed.

Test: `KafkaEpochTest.keepsAnIdleEpochOfAnEarlierRelease`.
