# An HTTP body of nested arrays exhausted the heap

An independent tester without any ACL posted 8 MiB of nested empty arrays. Their tree took about 50 times that size, before any authorization.

`CommitRequest` now parses a stream, and fails at the first token that the schema does not allow. A body above 8 KiB is parsed only for a user who may
write some key. Parsed records are charged to the body budget, which is now held until the response is written. A token limit was rejected, because it
would refuse valid bodies.

Test: `HttpServerTest.refusesNestedArraysWithoutBuildingThem`.
