# Client connections kept a node from starting, and could exhaust it

**Problem.** With 2,000 reconnecting TLS clients a broker was not ready after 60 s. Its own handshakes waited in one queue with the clients', and timed out there.
Reading the limits showed more of the same kind:

| Resource | Defect |
|---|---|
| Handshake threads | A peer's incoming handshake waited behind the clients too, and the tasks of closed connections still ran |
| Descriptors | Silent sockets filled the last share, after which a node's connection was refused like any other. The reserve of 1/8 ignored what the node really uses: its jars, and every RocksDB file |
| Direct memory | One byte of a TLS record or a small frame retained a read buffer of 32 KiB, and no budget counted it |
| Heap | The limit of 50,000 clients applied to any heap |

**Fix.** Outgoing, node and client handshakes have separate queues. A node marks its ClientHello with an ALPN name, which 0.3.0 ignores. Source addresses would not
separate nodes from clients on one host or behind NAT. No socket is refused before it is identified; a full pool evicts one instead, which replaces the 1 s timeout under overload.
Evicting the oldest of all would let no handshake finish once clients arrive faster than they are served, so half of each pool is protected.
The limit on clients follows the heap and the descriptors that the node has open. Netty's own handshake timeout of 10 s is off, so the documented 60 s applies.

**What failed.** With a fixed pool of 384 client handshakes the broker became ready, but served only 149 of the 2,000 clients in 60 s. The likely cause is that librdkafka needs a bootstrap
and a leader connection in a row, and starts over when one is evicted. Now that handshakes borrow free client slots, the broker was ready within 11 s and served all within 31 s.

**Measured**, one run each, with a heap of 384 MiB:

| Case | Result |
|---|---|
| Heap of an idle TLS client, from 500 of them | 9.4 KB; the limit allows one per 40 KiB |
| 15,000 sockets with six bytes of a TLS record | the broker keeps running |
| A controller with 300 descriptors, and 4,500 stalled TLS and HTTP sockets | it holds 196 descriptors; a broker restarts, joins and commits |

**Not covered.** A deliberate attacker can forge the ALPN name, and then competes with incoming node handshakes as every client did before. Idle HTTP connections can still take all
HTTP slots for 30 s, probes included.

**Tests.** `ConnectionFloodTest`, `NettyNetworkTest.boundsTheSumOfSmallPartialFrames`.
