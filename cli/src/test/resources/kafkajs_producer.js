// Writes "plain" and "idempotent", and prints why a transaction is refused, for ExternalClientsIT.
// Arguments: BOOTSTRAP_SERVERS TOPIC
const { Kafka, logLevel } = require(`${process.env.VERDICT_KAFKA_CLIENTS}/node/node_modules/kafkajs`);

async function produceRecords(servers, topic) {
  const kafka = new Kafka({ brokers: servers.split(","), logLevel: logLevel.NOTHING });
  for (const idempotent of [false, true]) {
    const producer = kafka.producer({ idempotent });
    await producer.connect();
    await producer.send({ topic, messages: [{ value: idempotent ? "idempotent" : "plain" }] });
    await producer.disconnect();
  }
  const producer = kafka.producer({ transactionalId: topic });
  await producer
    .connect()
    .then(() => producer.transaction())
    .catch((error) => console.log(error.message));
  await producer.disconnect();
}

produceRecords(...process.argv.slice(2));
