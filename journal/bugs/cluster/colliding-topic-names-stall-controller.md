# Topic names with equal hash codes stalled the controllers

**Found by** an independent tester of the security promises. A client without any ACL sent Produce requests of 26 kB to the controllers, and nothing committed for 45 s.

**Cause.** Kafka's messages keep some arrays in hash tables with linear probing. Growing one removes each element in turn, and each removal reinserts its successors, which is cubic if the keys collide. A table also grows when it gets the last element that it was sized for. So Kafka's parser was cubic, and so was the Metadata handler, which was believed safe. The responses of DeleteRecords, OffsetDelete and AddPartitionsToTxn hash up to 50,000 partition indexes.

**Fix.** No table with a client's keys grows (`KafkaTables`). `RequestReader` reads the hashed arrays itself, with Kafka's parsers of their elements, and shows the enclosing parser an empty array. The large tables of responses hash by position. Denials avoid Kafka's code where that builds such tables. Kafka's coordinator copies a member's protocols, so JoinGroup now has at most 100.

One request could also occupy a loop with thousands of highly compressed batches. `TaskQueue` now lets the loop do its other work after 50 ms.

**Rejected.** Refusing colliding keys: whether keys collide depends on the table's size, and names such as `topic-1` to `topic-999` cluster too.

**Cost.** The fields before a hashed array are parsed twice. 1,000 colliding topics still take quadratic time, about 5 ms per request in the test. There are no quotas, so other Kafka requests of a loop still wait behind an authorized client's batches.

**Tests.** `CollidingKeysTest`, `TaskQueueTest`.
