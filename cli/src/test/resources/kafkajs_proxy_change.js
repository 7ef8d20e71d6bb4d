// Changes the client's proxy while a sendBatch of two topics connects to the former one, and then resets
// that connection. Once the call has succeeded, prints each topic's count of records, for ExternalClientsIT.
// Arguments: BOOTSTRAP_SERVERS FIRST_TOPIC SECOND_TOPIC OTHER_TOPIC
const { Kafka, logLevel } = require(`${process.env.VERDICT_KAFKA_CLIENTS}/node/node_modules/kafkajs`);
const { connect } = require("node:net");

const [servers, firstTopic, secondTopic, otherTopic] = process.argv.slice(2);
const [seed] = servers.split(",");
const createClient = (options) => new Kafka({ brokers: [seed], logLevel: logLevel.NOTHING, ...options });
const messages = [{ value: "order" }];

async function callAdmin(clientId, action) {
  const admin = createClient({ clientId }).admin();
  await admin.connect();
  return action(admin).finally(() => admin.disconnect());
}

// Returns a client id whose proxy is neither the bootstrap server nor at excludedPort.
async function findClient(excludedPort) {
  for (let number = 100; ; number++) {
    const clientId = `client-${number}`;
    const port = await callAdmin(clientId, async (admin) => {
      const { topics } = await admin.fetchTopicMetadata({ topics: [firstTopic] });
      const { brokers } = await admin.describeCluster();
      return brokers.find((broker) => broker.nodeId === topics[0].partitions[0].leader).port;
    });
    if (port !== excludedPort && !seed.endsWith(`:${port}`)) {
      return { clientId, port };
    }
  }
}

async function sendDuringProxyChange() {
  const former = await findClient();
  const next = await findClient(former.port);
  let hasChanged = false;
  // Another client id in the requests changes the proxy, as the restart of a broker does.
  const socketFactory = ({ host, port, onConnect }) => {
    const isFormerProxy = port === former.port && !hasChanged;
    const socket = connect({ host, port }, async () => {
      if (isFormerProxy) {
        hasChanged = true;
        await producer.send({ topic: otherTopic, messages });
      }
      onConnect();
    });
    const write = socket.write.bind(socket);
    socket.write = (request) => {
      if (isFormerProxy) {
        return socket.destroy(new Error("reset"));
      }
      if (hasChanged) {
        request.write(next.clientId, request.indexOf(former.clientId));
      }
      return write(request);
    };
    return socket;
  };
  const producer = createClient({ clientId: former.clientId, socketFactory, connectionTimeout: 30_000 }).producer();
  await producer.connect();
  const topics = [firstTopic, secondTopic];
  await producer.sendBatch({ topicMessages: topics.map((topic) => ({ topic, messages })) });
  await producer.disconnect();
  for (const topic of topics) {
    const [{ high }] = await callAdmin("reader", (admin) => admin.fetchTopicOffsets(topic));
    console.log(high);
  }
}

sendDuringProxyChange();
