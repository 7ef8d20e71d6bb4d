# Closed producers filled a broker's registry

An independent tester of the core opened, used and closed 200,000 producers within minutes. Every later producer's commit then timed out.
`ProducerRegistry` refused new epochs at its limit, and removed an entry only 20 minutes after its last check.

At the limit it now evicts the least recently used entry, unless that was used within the silence and check timeouts. Evicting only fenced entries was
rejected, since a broker does not learn that a producer has closed. A partition's sweep used to read the answers to its checks 5 minutes later. They may
now be evicted by then, so it reads them after the check timeout.

Cost: an evicted producer's next write waits for one check, and each write reorders a linked map.

Tests: `ProducerRegistryTest.idleProducersAreEvictedForANewOne` and `sweepDropsAFencedProducerBeforeItsAnswerCanBeEvicted`.
