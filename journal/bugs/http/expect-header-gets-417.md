# An unsupported `Expect` header gets status 417

- **Found by:** an independent tester of the HTTP interface.
- **Showed:** a copy of a committed request with a repeated or empty `Expect` value got 417 without a body.
- **Cause:** Netty's aggregator answered by itself.
- **Fix:** the node ignores every expectation but `100-continue`, which HTTP allows. It costs nothing.
- **Test:** `HttpServerTest.ignoresAnUnsupportedExpectation`.
