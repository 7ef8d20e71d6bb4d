# A flood of lookups

## Problem

In the load simulator, eight admin clients offered 2 million lookups/s to `distributed` at scale 100, beside 40,000 checkouts/s. An event loop reads up to 1 MiB from each connection,
so its iterations took seconds. The commits fell to 200 per second, resolutions took 13 s, four elections followed, and nothing had recovered 6 s after the flood.
A flood of commits starved nothing: at three times the peak, the longest resolution took 727 ms and the longest lookup 796 ms.

## Options

| Option | Commits per second | Longest resolution |
|---|---|---|
| The shard starts a limited number of lookups, and each client has a fixed window of 1,024 | 800 to 18,500 | 6.6 s |
| **The same, and refusals shrink the window** | **all, at a p99 below 100 ms** | **51 ms** |
| A smaller read per client connection | not built: a client's resolutions would wait behind its own lookups | |
| A window from the response time | not built: jitter would shrink it | |

**Wrong guess:** that the shard's queue was enough. Decoding and refusing a lookup costs a large part of answering it, so the excess must stay in the client.

## Design

- `LookupQueue` starts at most one lookup per MiB of heap, up to 2,048. Connections take turns, and a queued lookup's resend retains nothing. Queued lookups leave half of the queries' memory to resolutions.
- `LookupWindow` starts at 16 lookups per shard, and doubles per round trip up to 4,096. The newest waiting lookup starts first. The oldest would expire before its answer, and free its share of the window too early.
- The controllers answered about 750,000 lookups/s meanwhile.

Clients of release 0.3 have no window, and neither have status requests and resolutions. A flood of those still lengthens the iterations.

## The key coverage

With a key retention, each negative answer took a second request for the coverage. In seed 730004852 of commit 59604ff9, those were 996 of 3,287 answers, and 2,475 resolutions took over 10 s.
The calls of one iteration now share one request, which is sent after their answers.
