# The HTTP service

Support staff and other languages need outcomes without the Java client, under the same ACLs, and operators need metrics that cost the checkout nothing. The options below were compared by reasoning, not measured.

## Who performs a lookup

| Option | Result |
|---|---|
| Send coordinator messages from the node's event loops | a second copy of the admin client's retry, forwarding and outcome logic |
| An admin client per requester, with the requester's credentials | works for passwords only: a client certificate cannot be passed on |
| An "act as" field in the handshake | the shard would check the ACLs, but it adds impersonation to the protocol and connections per user |
| **One admin client with the node's certificate, and a local ACL check** | chosen |

The local check lacked one fact: a transaction's permission is on its owner, whom only the shard knows. `GetTransactionOwner` supplies it. An epoch's owner never changes, so checking and then acting has no race. It costs a secured request one more round trip, and unlike a resolve it is not forwarded, so the node must reach the shard's leader itself. The shard sees the node's principal, so the HTTP node logs who resolved.

## Server

The JDK's server needs a thread per pending request and takes an `SSLContext`, which `TlsContext` does not expose. During a quorum loss, waiting lookups would occupy its threads and delay `/metrics`. Netty's codec runs on one thread of its own and uses the node's TLS engine.

## Metrics

Counters have one writer, their event loop, so an increment is a plain load and store. Gauges that need a scan are computed per scrape. The Prometheus library only formats the response, and a node without `http.listener` never loads it.

A chart of one node's histogram would be empty on a broker, and on a controller that leads no shard. So `NodeStatus` carries the bucket counts and the page sums their differences.

## Local ports

The controllers' HTTP ports follow the nodes' ports, which is where a broker added later would have listened. Added brokers now skip them.

## Bug: a committed key was reported as closed

A body or query that was not UTF-8 was decoded with replacement characters. Resolving `café` from a
Latin-1 client therefore closed another key, and answered `CLOSED` for an order that had committed.
Such a request now gets status 400.
