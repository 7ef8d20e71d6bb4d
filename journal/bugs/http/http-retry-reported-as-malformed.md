# The retry of a committed HTTP request got a status that denied the commit

**Problem.** The manual said that after 400, 405, 413 or 415 no copy of a request can commit. The node gave those statuses for anything that followed
from the request's bytes. But two copies of a request need not have the same bytes: a proxy adds headers, rewrites the target, frames the body again
and may compress it. A retry with an 8,100-byte `baggage` header got 400, and one with an absolute target 405, while the order was delivered.
This was the third bug of its kind, after a failed key store (400) and a pipelined request (413).

**Fix.** Only the body and its media type can deny a commit, and such a response carries `"malformed": true`, which a proxy's own 400 lacks.
The examples test that field. Every other defect of a possible commit gets 202, 404, 414 or a closed connection. The node accepts absolute targets.

**The `Idempotency-Key` header** now names the key. Three cases follow from the same rule:

| Case | Answer | Why not 400 or 422 |
|---|---|---|
| The header and the field differ | 202 | A copy without the header, or one sent to release 0.3.0, commits the field's key |
| Neither is present | 202 | A copy with the header may have committed |
| Only the header, before cluster version 4 | 202 | Release 0.3.0 would answer the retry with 400 |

**Rejected.** Answering 422 for a known key with other records needs a digest of the records beside each permanent key. The key alone identifies an order in every
other interface, so the response stays 200 with `duplicate`. Answering 202 to `GET /v1/commit`, which a redirect can make of a POST, would hide a common mistake;
it gets 405 with `Allow` and without `malformed`.

**Tests.** `HttpServerTest`, `HttpIT.commitsOncePerIdempotencyKeyHeader`, `HttpIT.servesHeadAndNamesTheAllowedMethods`.
