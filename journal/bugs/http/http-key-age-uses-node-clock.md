# A slow node clock committed an expired key again over HTTP

An independent tester repeated a commit with its `key_created_at` on a node whose clock was 5 minutes behind. The node's own client computed the age
from that clock, got 0, and committed the expired key twice.

`RequestClock` now takes the latest of the node's clock, the controllers' median and the request's `Date` header, since a larger age only withholds an
answer. A creation time over 30 s in the future counts as arbitrarily old, which changes nothing on a cluster without expiry or loss. Horizons in
responses are converted back. The maximum over the controllers was rejected, because one fast clock would withhold every answer. Requiring `Date`
would break existing callers.

Cost: each node with an HTTP listener sends each controller a `GetWallClock` a second (wire version 3). Without `Date`, the age is still too small if
the node and most controllers are slow, because nothing then shows the time.

Test: `HttpKeyAgeIT`.
