# A commit got the 413 of the request behind it

An independent tester pipelined an oversized request behind a valid commit. Netty's aggregator answered the second head at once, ahead of the check
for pipelining, and the first request committed. `Expect` headers had the same effect.

`BodyAggregator` now closes the connection when a head arrives while a request is pending.

Test: `HttpServerTest.neverAnswersPipelinedHead`.
