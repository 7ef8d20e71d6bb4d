# A kafkajs producer stayed on an isolated proxy

- **Found by:** an independent tester of the stock clients.
- **Showed:** no `send` succeeded in 60 s while the proxy was cut off from the other nodes, although the partition was available.
- **Cause:** after each error, kafkajs asked its only connected broker for metadata. That was the proxy, whose outdated metadata named itself.
- **Fix:** a broker without a quorum of controllers closes the connection when a forwarded operation finds no leader. kafkajs then forgets that broker, and asks another. Consumers take the same path.
- **Rejected:** naming another proxy. Two brokers on the minority's side would name each other, and without any quorum every refresh would change the proxy.
- **Cost:** the first call still waits for 5 s. While the controllers are down, one partition without a leader also fails the client's other requests in flight.
- **Test:** `KafkaProxyTest.isolatedProxyDisconnectsItsClient`.
