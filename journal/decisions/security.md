# Security and hostile input

## Problem

Any connection could claim a `NodeIdentity` and then send Raft messages, and any client could abort any transaction. One port serves three kinds of peer, and resolution has to work with a controller majority alone.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Who is a node | a certificate whose principal is in `node.principals`, checked at both ends | Any certificate of the authority: then every client with one is a node. A second port: doubles the addresses. A certificate per node id: nodes trust each other's log entries anyway |
| Where SCRAM runs | in the transport's handshake, with Kafka's SCRAM classes | As messages: every handler would see unauthenticated peers |
| Where ACLs live | the metadata log, which every loop already follows, so a decision is a local look-up and needs no broker | Asking the controller per request |
| The resource of a resolution | the principal that owns the transaction | The cluster: every producer that must resolve its own `UNKNOWN` could abort everyone's transactions. The transactional id: optional, and known only at the home shard |
| Filtering a client's metadata | by the current ACLs; a delta that changes topics or ACLs is crossed by a snapshot | A filtered image per principal: memory for each, to save rare snapshots |
| Kafka authorization | one table that refuses a whole request; per element only where clients batch unrelated work | Per element everywhere, as Kafka does: a check in each handler, and nothing to enumerate in a test |
| An exception in a native handler | still halts the node | Catching it: the state machine may be half changed. Input is validated first, and fuzzed |

A node that has no metadata yet denies with a retriable error, or disconnects a Kafka client. A plain denial would turn each restart into fatal client errors.

Handshake cryptography and the client's PBKDF2 run off the event loops, so that a burst of reconnects does not delay heartbeats. This was not measured against running them on the loops.

## Bugs found

All by reading, except where a test is named.

- `AbortTransaction` and `GetTransactionStatus` had no owner check; only commit, write and close had.
- Forwarding a resolution through a follower was added while the owner check was being written. The leader then saw a node as the requester, so any authenticated client could abort any transaction by asking a follower. The forwarded request now carries the client's principal. `MessageGuardTest` could not see this, because the new messages were `NodeOnly`.
- A broker answered `PRODUCER_FENCED` before it compared the principal, and EndTxn reads the outcome after that answer. Another principal could read the outcomes of closed epochs.
- `MessageGuardTest` found `DescribeProducers` without a rule. My first fix made it `NodeOnly`, which broke the admin client that had just begun to use it.
- The frame limit for clients first applied to every `NettyNetwork`, which `NettyNetworkTest` caught. It is now part of a node's limits.

Hazards in the libraries, avoided: Kafka's SCRAM and JAAS parsers quote their input in errors, and Netty's `NotSslRecordException` dumps it, so those messages are replaced. The delegation-token callback is a subclass of the credential callback. SCRAM tokens are capped because the parser's regular expressions recurse per character.

## Fuzzing

`NativeFuzzIT` builds every client request by reflection from boundary values and live ids, sends it to real nodes, restarts them and commits. Its first version deleted its own topic before any write; an assertion that writes reach the log exposed that. `DecoderFuzzTest` mutates input for every codec. Neither is coverage-guided.

30 rounds of `NativeFuzzIT`, on one seed, stopped no node. It has one broker, so it does not reach the group coordinator behind `WriteOffsets`.

## The cost of TLS

The checkout at 10,000 txn/s from 600 producers on a compact cluster, with the JDK's TLS engine, in the order run. Other jobs shared the 32 cores. Every finished run passed its history check.

| Run | Server CPU per transaction | Checkout p99 | Load average at the end |
|---|---|---|---|
| TLS | 830 µs | 236 ms | 26 |
| plain | 557 µs | 499 ms | 55 |
| TLS | 670 µs | 5.3 s | 60 |
| plain | 679 µs | 163 ms | 41 |
| TLS | stopped at my 130 s limit, unchecked | | 90 |
| plain | 461 µs | 2.0 s | 80 |
| TLS | 670 µs | 10.7 s | 83 |

I expected CPU per transaction to be independent of other jobs. It is not: it tends to fall under contention, probably because batches grow. In the first two slow TLS runs the load generator fell behind its schedule. Whether TLS on its event loops caused that, or only the contention, is open, and needs an idle machine. Netty's OpenSSL engine and a reconnect burst with SCRAM were not tried.

## Compatibility

librdkafka 2.14.1 logs in by SCRAM. kcat with librdkafka 2.0.2 does not, and works with a certificate. That matches confluentinc/librdkafka pull request 4895: older versions repeat the client nonce, which Kafka's SCRAM server rejects.

## Deleted users

A deleted user's connections stayed open with all its ACLs, which the manual mentioned and Kafka also
does. Each SCRAM connection now checks every 2 s that its user exists. A password change closes
nothing, because clients would fail until they had the new one.

## Renewing certificates

Certificates were read once, so each renewal needed a rolling restart of up to 65 nodes. `TlsContext`
now asks Kafka's `DefaultSslEngineFactory.shouldBeRebuilt`, which compares modification times, every 5 s.

- A check at each new connection would read files on an event loop. Started asynchronously from there,
  it would let the first connection after an idle period use a trust store that is arbitrarily old.
- Kafka's `SslFactory.reconfigure` can validate the new stores by a handshake with the old ones. That
  would refuse a renewal once the old certificate has expired, which is when it is most needed.
- For a missing file, `shouldBeRebuilt` logs an error with a stack trace. A closed client is checked
  until it is garbage collected, so deleting its stores logged that every 5 s. A missing file now gives
  one warning and skips the comparison (`TlsContextTest`).

`CertificateRenewalIT` replaces every store under running nodes and a running client.
