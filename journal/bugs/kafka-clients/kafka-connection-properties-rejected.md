# `VerdictKafkaProducer` rejected valid Kafka connection properties

- **Found by:** an independent tester.
- **Showed:** the constructor threw for `bootstrap.servers=PLAINTEXT://host:port`, and for `ssl.*` or `sasl.*` without `security.protocol`.
  `KafkaProducer` accepts both, and the manual lists neither as a difference.
- **Cause:** `KafkaProperties` passed them unchanged to the native client, which is stricter.
- **Fix:** it removes listener names, and drops those properties if the protocol is absent or `PLAINTEXT`. `AtMostOnceConsumer` and the Spring starter share that code.
- **Cost:** in these classes a forgotten `security.protocol` is only a logged warning. `VerdictProducer`, `VerdictAdmin` and the commands still reject it.
- **Test:** `KafkaPropertiesTest`.
