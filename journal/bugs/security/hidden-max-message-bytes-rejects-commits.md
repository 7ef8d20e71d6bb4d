# A writer without `describe_configs` could not commit valid records

- **Found by:** an independent reviewer of the operator's tools.
- **Showed:** with `max.message.bytes=2000`, four records of 900 bytes got `LIMIT_EXCEEDED`, but only for a user who had just `write`.
- **Cause:** the native producer splits batches by that setting, which its metadata omitted.
- **Fix:** a user who may write to a topic gets that one setting.
- **Test:** `HiddenTopicsIT.writerWithoutDescribeConfigsSplitsBatchesByTheTopicLimit`.
