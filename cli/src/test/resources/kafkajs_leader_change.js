// Moves the odd partitions to the leader of the even ones, and twice sends a record to each partition.
// Prints each round's result and its count of stored records, for ExternalClientsIT.
// Arguments: BOOTSTRAP_SERVERS default|single-partition|no-retries|during-call|during-idempotent-call|during-small-call [TOPIC]
const library = `${process.env.VERDICT_KAFKA_CLIENTS}/node/node_modules/kafkajs`;
const { Kafka, logLevel } = require(library);
const { connect } = require("node:net");
const { setTimeout: sleep } = require("node:timers/promises");

const [servers, mode, topic = `kafkajs-${mode}`] = process.argv.slice(2);
const partitions = ["during-call", "during-idempotent-call"].includes(mode) ? [0, 1, 2, 3] : [0, 1];
const movesDuringCall = mode.startsWith("during-");
const config = { brokers: servers.split(","), logLevel: logLevel.NOTHING };
const kafka = new Kafka(config);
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
  await admin.createTopics({ waitForLeaders: false, topics: [{ topic, numPartitions: partitions.length, replicationFactor: 1 }] });
  const { brokers } = await admin.describeCluster();
  const placePartitions = (brokerCount) =>
    Promise.all(partitions.map((partition) => movePartition(partition, brokers[partition % brokerCount].nodeId)));
  await placePartitions(2);

  const socketsByPort = new Map();
  const socketFactory = ({ host, port, onConnect }) => socketsByPort.set(port, connect({ host, port }, onConnect)).get(port);
  // The backoff lets the response of the other broker arrive before the retry.
  const producer = new Kafka({ ...config, socketFactory }).producer(
    mode === "no-retries" ? { retry: { retries: 0 } } : { idempotent: mode !== "during-call", retry: { initialRetryTime: 3000 } },
  );
  const messages = partitions.map((partition) => ({ partition, value: "order" }));
  await producer.connect();
  await waitUntil(() => producer.send({ topic, messages }));
  if (!movesDuringCall) {
    await placePartitions(1);
  }

  const calls = mode === "single-partition" ? messages.map((message) => [message]) : [messages];
  for (let round = 0; round < 2; round++) {
    let initialCount;
    await waitUntil(async () => (initialCount = await countRecords()));
    const delayedSocket = movesDuringCall && round === 0 ? socketsByPort.get(brokers[1].port) : null;
    delayedSocket?.cork();
    const pendingResult = Promise.all(calls.map((call) => producer.send({ topic, messages: call }))).then(
      () => "resolved",
      () => "rejected",
    );
    if (delayedSocket) {
      await waitUntil(async () => (await countRecords()) === initialCount + partitions.length / 2);
      await placePartitions(1);
      delayedSocket.uncork();
    }
    const result = await pendingResult;
    let finalCount;
    await waitUntil(async () => (finalCount = await countRecords()));
    console.log(`${result}, ${finalCount - initialCount} stored`);
  }
  await Promise.all([producer.disconnect(), admin.disconnect()]);
}

sendAfterLeaderChange();
