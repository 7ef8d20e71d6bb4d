# A transactional id stopped fencing when its epoch wrapped

An independent tester bumped one stock producer's epoch about 525,000 times. Afterwards, a replaced producer could still commit. Kafka epochs wrap
at 2^21, but the store returned an id's highest epoch as its latest, so no later open closed anything.

In cluster version 3, `OpenOrderedEpoch` stores an id's epochs by log index. Before that version, the open that would wrap is refused. If the
highest stored epoch shows that an id may have wrapped already, its next open closes all of its open epochs. Wrapping only in the Kafka producer
id was rejected, because brokers decode the epoch from that id without state.

It costs a new state record and store key, and one more store scan for an id's first open.

Tests: `KafkaEpochTest.fencesAfterTheEpochHasWrapped` and `fencesEveryEpochThatAnEarlierReleaseIssuedAfterWrapping`.
