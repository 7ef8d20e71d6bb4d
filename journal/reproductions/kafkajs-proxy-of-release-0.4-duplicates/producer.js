// 24 producers each send three calls of one record per partition. Arguments: the brokers' addresses.
const { execFileSync } = require('child_process')
const { Kafka, logLevel } = require('kafkajs')
const brokers = process.argv.slice(2)
const acknowledgedValues = []
const failures = []

async function runProducer(index) {
  const seeds = brokers.map((_, offset) => brokers[(index + offset) % brokers.length])
  const producer = new Kafka({ clientId: `checkout-${index}`, brokers: seeds, logLevel: logLevel.NOTHING }).producer()
  await producer.connect()
  for (let call = 0; call < 3; call++) {
    const messages = Array.from({ length: 6 }, (_, partition) => ({ partition, value: `${index}-${call}-${partition}` }))
    await producer.send({ topic: 'orders', messages }).then(
      () => acknowledgedValues.push(...messages.map(message => message.value)),
      failure => failures.push(failure.message))
  }
}

Promise.all(Array.from({ length: 24 }, (_, index) => runProducer(index))).then(() => {
  const values = execFileSync('kcat', ['-b', brokers.join(), '-C', '-t', 'orders', '-e', '-q']).toString().trim().split('\n')
  const storedValues = new Set(values)
  const lostCount = acknowledgedValues.filter(value => !storedValues.has(value)).length
  const duplicateCount = values.length - storedValues.size
  console.log('Expected: failedCalls=0 lost=0 duplicates=0')
  console.log(`Observed: failedCalls=${failures.length} lost=${lostCount} duplicates=${duplicateCount}`, [...new Set(failures)])
  process.exit(failures.length + lostCount + duplicateCount ? 10 : 0)
}).catch(failure => { console.log(failure); process.exit(2) })
