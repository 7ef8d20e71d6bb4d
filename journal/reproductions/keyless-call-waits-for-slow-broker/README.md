# Records without a key wait for a slow broker that they do not need

**Promise:** L6, and docs/client-guide.md, Overload: "A saturated broker delays and refuses only the `commitRecords` calls that need it, and records without a record key avoid that broker".

**Trigger:** one producer commits 2 MB/s to a topic on one broker, and 9 MB/s of records without a key to a topic on another. The first broker then runs for only 4 ms in every 600 ms.
Both topics have one partition and one replica. Unlike in `slow-broker-blocks-other-calls`, the slow broker gets a small part of the bytes, and records with a key are unaffected.

**Cause, by reading (5b9496a9):** `ProducerCredits.findGroupId` returns -1 for a record without a key or partition, even if its topic has no blocked partition.
`AdmissionQueue.canOvertakeSkippedEntries` and `trySkipEntry` then both return false, so that call and all later ones wait for the slow broker's credit. The refusals probably follow from that backlog.

**Expected:** none of the 2,520 calls to the healthy broker is refused or takes over 600 ms.

| Records | Refusals | Longest call |
|---|---|---|
| without a key | 0, 537 and 0 | 1,163, 2,804 and 1,184 ms |
| with a key (`CONTROL=1`) | 0 and 0 | 336 and 22 ms |
