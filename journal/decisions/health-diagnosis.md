# One diagnosis for health, metrics, logs and the status page

## Problem

At ee0c07c, `verdict health`, the status page and the metrics each judged the cluster with their own rules. `health`
said "Healthy" while one node sent 200 ms late. `verdict_offline_partitions` stayed 0 with 567 partitions unserved. It
was computed from the metadata, which stops changing without a quorum; `HealthIT` reproduces that case. The page's
latency tile read 34 ms while clients saw 850 ms, because it timed only the shard's part of a commit.

## Options

| Question | Option | Result |
|---|---|---|
| Offline partitions | From the metadata | Wrong exactly when it matters |
| | Each broker exports what it serves, and Prometheus subtracts | Wrong unless every broker is scraped |
| | A controller asks every broker | Chosen. Brokers do not export it, since 200 brokers would need 40,000 connections |
| Latency | From a write's arrival until its marker, at the partition | Misses the time in which a leader is dead, which is the incident |
| | Producers report a histogram | Chosen. One message per producer every 800 ms, to its gateway |
| A blocker's owner | Store the client's address with its epoch | A format change, and a gateway hides the address |
| | Ask the home shard for the transactional id | Chosen. Native transactions no longer block others for long, and a stock one always has an id |

The rejected options were reasoned about, not built. The cost of the reports was not measured by itself.

A blocked reader does not make `health` fail: Flink keeps a transaction open for a whole checkpoint interval, and a
rolling restart would never proceed. A controller's finding about another controller counts only if that one confirms
it or a second controller agrees, because a round trip cannot tell which end is slow.

## False outages

`health` once reported 2 shards without a quorum just after 50 commits had succeeded. That script starts `health` and, if
every commit has an answer, stops the cluster without waiting for it, so the report may have been true.

Reading the code showed a way to get the same report on a healthy cluster. The quorums came from what a new client had heard after 850 ms,
while the nodes had 5 s to answer. A controller that was slow to connect had its shards reported as failed (`HealthSurveyTest`).
The sum of served partitions is not atomic either, and misses a leadership that moves between two answers. A longer wait would
fix only the first, and slow down every report of a real outage. So a second survey must confirm an outage, unless a controller
majority is silent.

## Pasted text

Any text is a valid key, so trimming in the API would make some keys unreachable. The API stays exact. The page's search
looks up both the pasted and the trimmed text, and names the ambiguity if both exist. The CLI refuses without `--exact`,
also for `commit` and `resolve`, where a stray space would charge twice or report a paid order as closed. A damaged
handle is recognized by either half of its encoded cluster id. The old test, a prefix pattern, both missed a damaged
prefix and caught the key `txn2027-550e…`.
