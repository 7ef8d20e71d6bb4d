# Beside an `OutcomeProducer`, a listener's offset committed before its send

- **Found by:** an independent tester of the clients.
- **Showed:** without a `transaction-id-prefix`, two of four receipts were lost when the application was killed during an outage of their partition.
- **Cause:** [an earlier fix](unsafe-listener-with-native-producer.md) extended the checks and the manual to applications with that bean, but sends were awaited only in a transactional factory.
- **Fix:** once the bean exists, every Verdict factory that the starter knows awaits a listener's sends, also in its existing producers and its copies.
- **Cost:** those sends are synchronous, as the manual already said.
- **Test:** `ListenerSendInterceptorTest.skipsNoRecordBesideANativeProducerWithoutTransactions`.
