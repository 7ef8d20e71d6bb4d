wrong answer

# The newly required `cutover --none` rewinds a group, which charges its retained orders again

- **Promises:** docs/migration.md (Declare a cutover): "If the topic was never mirrored, declare `--none`". A program that worked with release 0.4.0 keeps working.
- **Trigger:** a group with committed offsets of a plain `KafkaConsumer` changes to `AtMostOnceConsumer`. Its topic was never mirrored, but has lost its first records to retention, or is older than release 0.4. No fault.
  By reading, a new group whose offsets an operator has reset to the end is affected too, which is the only way to skip history, because `auto.offset.reset=latest` is an error.
- **Expected:** the group continues at its offset, as with release 0.4.0: 12 charges for 12 orders.
- **Observed:** the consumer throws `CutoverRequiredException`. After the documented `--none`, it charges every retained order a second time: 21 charges for 12 orders.
- **Cause:** since 4f0acc4f, `CutoverCheck.checkTopic` calls a group new if it has no completed range, although it has offsets. `Cutover.storeCutover` then overwrites the group's offsets with the log start (`group.commitSync(ranges)`), without a warning. The earlier records have no claims.
  The option table's "has already processed no record" contradicts the new sentence for such a group, and no option means "continue at the group's offsets".
- **Fix hint:** refuse `--none` if the group has an offset above the log start, and name those offsets for `--offsets`. Correct the sentence in docs/migration.md.
- **Repeats:** 2 of 2 runs. `CONTROL=1` passes, and so does release 0.4.0 with the deleted record.
