// Sends one record to each of 48 partitions in one call. Arguments: the broker's address, and the size of a record.
const { execFileSync } = require('child_process')
const { Kafka, logLevel } = require('kafkajs')
const [address, recordBytes] = process.argv.slice(2)

async function runScenario() {
  const producer = new Kafka({ clientId: 'export', brokers: [address], logLevel: logLevel.NOTHING }).producer()
  await producer.connect()
  const messages = Array.from({ length: 48 }, (_, partition) => ({ partition, key: `${partition}`, value: Buffer.alloc(+recordBytes) }))
  const startMillis = Date.now()
  const result = await producer.send({ topic: 'exports', messages }).then(() => 'success', failure => failure.message)
  const elapsedMillis = Date.now() - startMillis
  const keys = execFileSync('kcat', ['-b', address, '-C', '-t', 'exports', '-e', '-q', '-f', '%k ']).toString().trim().split(' ')
  console.log('Expected: success, stored=48 distinct=48')
  console.log(`Observed: ${result}, stored=${keys.length} distinct=${new Set(keys).size}, after ${elapsedMillis} ms`)
  return result === 'success' && keys.length === 48
}

runScenario().then(isValid => process.exit(isValid ? 0 : 10), failure => { console.log(failure); process.exit(2) })
