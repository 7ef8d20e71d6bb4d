# Commit over HTTP

## Status codes

No response may read as "failed" while the order may have committed.

| Option | Why not |
|---|---|
| 503 or 504 for `UNKNOWN` | HTTP libraries raise an exception, and the application reports a failure |
| 200 for all three outcomes | `if response.ok` confirms a cancelled order |
| 401 and 403 as usual | A retry after a password rotation fails where the first copy committed |
| 202 for malformed requests too | A program with a typo would retry forever |

The rule that remains: a status is an error only if no copy of the request can have committed. Whatever depends on the
cluster's state is 202. The price is that `response.ok` is true for `UNKNOWN`, and that Basic credentials must be sent
without a challenge.

## The deadline

An answer took 10.98 s on a node whose HTTP thread lacked CPU. The 2 s of the admission and the 7.5 s of the producer were separate timeouts, and the first began only when that thread had read the request.
The wait in the socket was not counted, nor were the waits for the thread before the parsing and before the response.

`CommitDeadline` now answers `UNKNOWN` 9 s after the arrival, on the HTTP thread itself, while the commit continues. The JDK gives no time of arrival, so `ThreadLag` bounds it by the lateness of
a timer on that thread. The same lag is subtracted again for the response. A request that has already used its 2 s is refused before it reaches the producer.
A stall of over a second that begins after the read can still delay the answer, as a paused node does. The original run was not repeated; `HttpServerTest` stalls the thread in simulated time.

## Findings

- A password check takes milliseconds by design and ran on one thread for every request. The node now remembers a keyed
  digest per verifier object, which ends with that verifier.
- The first history check reported 119 violations of flush order. All were requests that the client had abandoned after
  2 s and that a node executed later. HTTP promises no order between requests that overlap, so the checker now has its own
  kind for them. It still requires that a commit precedes whatever begins after its answer.
- Node 20's `fetch` never settled when the server closed the connection at once, and `AbortSignal.timeout` does not keep
  the process alive, so the example exited with code 13 and no output. It now uses a timer of its own.
