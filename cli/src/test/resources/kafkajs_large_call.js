// Sends 24 MB to 30 partitions in one call, and prints how many of them it acknowledged, for ExternalClientsIT.
// Arguments: BOOTSTRAP_SERVERS TOPIC, which is also the client id
const { Kafka, logLevel } = require(`${process.env.VERDICT_KAFKA_CLIENTS}/node/node_modules/kafkajs`);

const [servers, topic] = process.argv.slice(2);
const messages = Array.from({ length: 30 }, (_, partition) => ({ partition, value: "a".repeat(800_000) }));

async function sendCall() {
  const producer = new Kafka({ clientId: topic, brokers: servers.split(","), logLevel: logLevel.NOTHING }).producer({ idempotent: true });
  await producer.connect();
  const results = await producer.send({ topic, messages });
  console.log(new Set(results.map((result) => result.partition)).size);
  await producer.disconnect();
}

sendCall();
