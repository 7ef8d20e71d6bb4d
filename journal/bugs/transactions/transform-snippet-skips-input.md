# The guide's consume-transform-produce loop skipped input

- **Found by:** an independent tester of the clients.
- **Showed:** after a failed first transaction, two of three orders were never delivered again.
- **Cause:** the loop continues from the group's offsets. Without one, Kafka's default is the end of the partition.
- **Fix:** the document was the bug. It names `auto.offset.reset=earliest`.
- **Test:** `ClientGuideTest`.
