# The final figures of release 0.4.0

The runs are in progress. [Performance](../../docs/performance.md) has the first results.
