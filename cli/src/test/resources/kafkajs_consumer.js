// Consumes in a group until its lag is zero, for ExternalClientsIT.
// Arguments: BOOTSTRAP_SERVERS TOPIC GROUP ISOLATION_LEVEL FETCH_BYTES
const { setTimeout } = require("node:timers/promises");
const { Kafka, logLevel } = require(`${process.env.VERDICT_KAFKA_CLIENTS}/node/node_modules/kafkajs`);

/** Unlike the consumer, the admin client does not retry these errors, which the protocol defines as retriable. */
const RETRIABLE_ERRORS = ["UNSTABLE_OFFSET_COMMIT", "NOT_COORDINATOR_FOR_GROUP", "GROUP_LOAD_IN_PROGRESS"];

/** Returns null while a transaction is pending or the coordinator moves. */
async function fetchCommittedOffset(admin, groupId, topic) {
  try {
    return (await admin.fetchOffsets({ groupId, topics: [topic] }))[0].partitions[0].offset;
  } catch (error) {
    if (!RETRIABLE_ERRORS.includes(error.type)) {
      throw error;
    }
    return null;
  }
}

async function consumeToEnd(servers, topic, groupId, isolationLevel, fetchBytes) {
  const kafka = new Kafka({ brokers: servers.split(","), logLevel: logLevel.NOTHING });
  const admin = kafka.admin();
  const consumer = kafka.consumer({
    groupId,
    readUncommitted: isolationLevel === "read_uncommitted",
    maxBytesPerPartition: Number(fetchBytes),
    maxWaitTimeInMs: 50,
  });
  consumer.on(consumer.events.CRASH, (event) => console.error(event.payload.error));
  await admin.connect();
  await consumer.connect();
  await consumer.subscribe({ topics: [topic] });
  await consumer.run({
    // Without a threshold, kafkajs commits a position after a control batch only with a later record.
    autoCommitThreshold: 1,
    eachMessage: async ({ message }) => console.log(message.value.toString()),
  });
  const [end] = await admin.fetchTopicOffsets(topic);
  while ((await fetchCommittedOffset(admin, groupId, topic)) !== end.high) {
    await setTimeout(100);
  }
  await consumer.disconnect();
  await admin.disconnect();
}

consumeToEnd(...process.argv.slice(2));
