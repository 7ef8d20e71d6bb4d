# The status page misreported outages

| It showed | Cause | Fix |
|---|---|---|
| Outage and Unknown in turn, without a quorum | Each survey waited for the blockers' owners, and its age included the wait for the controllers | It asks no shard without a quorum, and is dated when it asks the nodes |
| Twice the rate and then half, beside a paused node | The counters were read later than the survey's time | The same date |
| Thousands of unknown outcomes per second | Refusals were counted as such | `CallReport.refusedCount` |
| "under 1 s" for readers of an offline partition, and a p99 of 0.12 ms | Only leaders know blockers; only quick failures ended | "unknown", and no latency without commits |
| No problem for blocked readers | The page removed it as redundant | It is listed |
| Equal handles at 390 px | They differ only at their ends | The start is cut instead |

At 150 checkouts/s on six real nodes, `/v1/cluster` then gave 150 to 151 commits/s beside a paused broker. With two controllers paused it stayed at Outage,
with about 145 refusals/s, and its data was never over 4 s old.

**A blocker without a `transactional.id`** was named only by its producer id. Its producer now sends its `client.id` after it has opened an epoch, and with each refresh.
The home shard's leader keeps it in memory, so a new leader lacks it for up to a minute. Logging it would add a record format for a name that only helps a diagnosis.

**Tests:** `HttpIT.showsAnOutageInChromium`, `showsTheStatusPageInChromium`, `namesABlockerWithoutATransactionalIdByItsClientId`.
