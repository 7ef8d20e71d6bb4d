// Moves partition 1 to the leader of partition 0, and then twice sends a record to each partition.
// Prints each round's result and its count of stored records, for ExternalClientsIT.
// Arguments: BOOTSTRAP_SERVERS default|single-partition|no-retries|non-retriable-error
const library = `${process.env.VERDICT_KAFKA_CLIENTS}/node/node_modules/kafkajs`;
const { Kafka, logLevel } = require(library);
const { errorCodes } = require(`${library}/src/protocol/error`);
const { setTimeout: sleep } = require("node:timers/promises");

const [servers, mode] = process.argv.slice(2);
const topic = `kafkajs-${mode}`;
const kafka = new Kafka({ brokers: servers.split(","), logLevel: logLevel.NOTHING });
const admin = kafka.admin();

// A broker whose metadata lags fails the query.
async function waitUntil(condition) {
  while (!(await condition().catch(() => false))) {
    await sleep(50);
  }
}

async function movePartition(partition, nodeId) {
  await admin.alterPartitionReassignments({
    topics: [{ topic, partitionAssignment: [{ partition, replicas: [nodeId] }] }],
  });
  await waitUntil(async () => {
    const { topics } = await admin.fetchTopicMetadata({ topics: [topic] });
    const { leader, replicas } = topics[0].partitions.find((entry) => entry.partitionId === partition);
    return leader === nodeId && replicas.length === 1;
  });
}

// A new client has current metadata.
async function countRecords() {
  const reader = kafka.admin();
  await reader.connect();
  const offsets = await reader.fetchTopicOffsets(topic).finally(() => reader.disconnect());
  return offsets.reduce((sum, { high }) => sum + Number(high), 0);
}

async function sendAfterLeaderChange() {
  await admin.connect();
  await admin.createTopics({ waitForLeaders: false, topics: [{ topic, numPartitions: 2, replicationFactor: 1 }] });
  const { brokers } = await admin.describeCluster();
  await movePartition(0, brokers[0].nodeId);
  await movePartition(1, brokers[1].nodeId);
  // The backoff lets the response for partition 0 arrive before the retry.
  const producer = kafka.producer(mode === "no-retries" ? { retry: { retries: 0 } } : { idempotent: true, retry: { initialRetryTime: 3000 } });
  const messages = [0, 1].map((partition) => ({ partition, value: "order" }));
  await producer.connect();
  await waitUntil(() => producer.send({ topic, messages }));
  await movePartition(1, brokers[0].nodeId);

  if (mode === "non-retriable-error") {
    // Simulates a former leader that answers with another error code.
    Object.assign(
      errorCodes.find(({ type }) => type === "NOT_LEADER_FOR_PARTITION"),
      { type: "POLICY_VIOLATION", retriable: false },
    );
  }
  const calls = mode === "single-partition" ? messages.map((message) => [message]) : [messages];
  for (let round = 0; round < 2; round++) {
    let initialCount;
    await waitUntil(async () => (initialCount = await countRecords()));
    const result = await Promise.all(calls.map((call) => producer.send({ topic, messages: call }))).then(
      () => "resolved",
      () => "rejected",
    );
    // A rejection can precede the append to partition 0.
    let storedCount;
    await waitUntil(async () => (storedCount = (await countRecords()) - initialCount));
    console.log(`${result}, ${storedCount} stored`);
  }
  await Promise.all([producer.disconnect(), admin.disconnect()]);
}

sendAfterLeaderChange();
