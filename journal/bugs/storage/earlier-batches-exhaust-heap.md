# The offsets of producers' earlier batches exhausted the heap

- **Found by:** an independent reviewer of the fixes.
- **Account:** see [the fix that caused it](../kafka-clients/retry-after-deletion-duplicates.md).
