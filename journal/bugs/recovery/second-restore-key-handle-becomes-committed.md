# After a second restore, a key handle could change to `COMMITTED`

- **Found by:** an independent reviewer of the fixes.
- **Account:** see [the first case](aborted-key-handle-becomes-committed.md).
