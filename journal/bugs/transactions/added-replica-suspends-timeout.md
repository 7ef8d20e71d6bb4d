# A failed added replica suspended a stock transaction's timeout

- **Found by:** an independent reviewer of the fixes.
- **Account:** see [the fix that caused it](../kafka-clients/outage-counts-towards-stock-timeout.md).
