# The timing model and the cluster version

## Problem

At ee0c07c about 146 duration constants in 84 files depended on each other without saying so, and none could be set.
Promise 7's limit was 2, 2.4, 3 or 5 s depending on the file, so the history check allowed twice what the manual promised.

## Decision

Three base values describe a healthy cluster: its longest round trip, disk stall and process pause. Their defaults, 100,
300 and 100 ms, are the storm profile plus a garbage collection. Most old constants turned out to be small multiples of
two sums: a response from memory (200 ms) and a response after an fsync (500 ms). Each area has one record of formulas
in `io.verdict.protocol.timing`, and the tests check the inequalities at the corners of the valid range.

- The sum of the base values is limited to 1 s. The promises' limits are fixed at 10 s, and the evidence of a quorum,
  up to six times that sum, must expire well within a commit call.
- Nodes read the values from their own configuration, because the first election precedes any metadata. Clients read
  them from the metadata, so an operator does not configure 600 producers.
- Tick intervals, log throttles and retention periods stay constants. No inequality of the protocol involves them.

With the history check tightened from 5 s to 2.4 s, 200 fresh seeds passed.

## Cluster version

New log entries would halt an old replica during a rolling upgrade. The handshake already negotiated a wire version,
so the metadata leader reads every node's version from its connections, and logs the cluster version once all have
it. An unreachable registered node counts as old. On an empty metadata log it counts as new, or a new cluster that lost
one controller at its start would run without the new mechanisms.
