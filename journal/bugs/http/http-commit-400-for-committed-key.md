# A valid HTTP commit got status 400

An independent tester made a node's key store unloadable, and repeated a committed request there. Opening the node's producer threw
`IllegalArgumentException`, and the status was derived from the exception's type. The limit on producers gave 400 in the same way.

The commit path now gives an error status only for errors that are marked where the method and the body are parsed. Everything else is 202. A client
that the node cannot open is `UNAVAILABLE`, which is 503 on the outcome paths.

Test: `HttpServerTest.answersUnknownIfTheNodesOwnClientFails`.
