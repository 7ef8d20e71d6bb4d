# Unfinished chunked bodies exhausted direct memory

An independent tester without credentials sent one-byte chunks with 4,000-byte extensions. Each chunk retained its whole input buffer, while the
budget counted one byte, and the node halted at its next allocation.

`BodyAggregator` now copies each part to the heap and releases it. Other memory before authentication is bounded too: a read has 8 KiB, a request 200
header fields, and a node one connection per 200 KiB of heap, which leaves the default heap its 10,000. Too many fields close the connection, because
status 400 would deny a commit by an older node.

Tests: `HttpServerTest.retainsNoInputBufferForChunks` and `closesConnectionWithThousandHeadersOrTrailers`.
