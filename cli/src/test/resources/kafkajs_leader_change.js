// Sends a record to each partition, and moves the odd partitions to the leader of the even ones while
// the request for partition 1 is in transit. Prints the call's result and its count of stored records,
// and then those of a second call, for ExternalClientsIT.
// Arguments: BOOTSTRAP_SERVERS plain|idempotent PARTITION_COUNT
const { Kafka, logLevel } = require(`${process.env.VERDICT_KAFKA_CLIENTS}/node/node_modules/kafkajs`);
const { connect } = require("node:net");
const { setTimeout: sleep } = require("node:timers/promises");

const [servers, mode, partitionCount] = process.argv.slice(2);
const topic = `kafkajs-${mode}-${partitionCount}`;
const partitions = [...Array(Number(partitionCount)).keys()];
const config = { brokers: servers.split(","), logLevel: logLevel.NOTHING };
const kafka = new Kafka(config);
const admin = kafka.admin();

// A broker whose metadata lags fails the query.
async function waitUntil(condition) {
  while (!(await condition().catch(() => false))) {
    await sleep(50);
  }
}

async function describePartition(partition) {
  const { topics } = await admin.fetchTopicMetadata({ topics: [topic] });
  return topics[0].partitions.find((entry) => entry.partitionId === partition);
}

async function movePartition(partition, nodeId) {
  await admin.alterPartitionReassignments({
    topics: [{ topic, partitionAssignment: [{ partition, replicas: [nodeId] }] }],
  });
  await waitUntil(async () => (await describePartition(partition)).replicas.join() === String(nodeId));
}

// A new client has current metadata.
async function countRecords() {
  const reader = kafka.admin();
  await reader.connect();
  const offsets = await reader.fetchTopicOffsets(topic).finally(() => reader.disconnect());
  return offsets.reduce((sum, { high }) => sum + Number(high), 0);
}

async function sendDuringLeaderChange() {
  await admin.connect();
  await admin.createTopics({ waitForLeaders: false, topics: [{ topic, numPartitions: partitions.length, replicationFactor: 1 }] });
  const { brokers } = await admin.describeCluster();
  const placePartitions = (brokerCount) =>
    Promise.all(partitions.map((partition) => movePartition(partition, brokers[partition % brokerCount].nodeId)));
  await placePartitions(2);

  const socketsByPort = new Map();
  const socketFactory = ({ host, port, onConnect }) => socketsByPort.set(port, connect({ host, port }, onConnect)).get(port);
  const producer = new Kafka({ ...config, socketFactory }).producer({ idempotent: mode === "idempotent" });
  const messages = partitions.map((partition) => ({ partition, value: "order" }));
  await producer.connect();
  await waitUntil(() => producer.send({ topic, messages }));
  const { leader } = await describePartition(1);
  const delayedSocket = socketsByPort.get(brokers.find((broker) => broker.nodeId === leader).port);

  for (const movesPartitions of [true, false]) {
    let initialCount;
    await waitUntil(async () => (initialCount = await countRecords()));
    if (movesPartitions) {
      delayedSocket.cork();
    }
    const pendingResult = producer.send({ topic, messages }).then(
      () => "resolved",
      () => "rejected",
    );
    if (movesPartitions) {
      // If the call has a second request, its broker answers in this time.
      await sleep(500);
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

sendDuringLeaderChange();
