# A producer on a slow uplink changed its gateway until its commit timed out

- **Found by:** an independent tester of the clients.
- **Showed:** at 8 Mbit/s, every `commitRecords` of a 1 MB record transmitted 8.7 MB and returned `UNKNOWN`. `KafkaProducer` needed 1.2 s.
- **Cause:** the comparison of the two gateways assumed 10 MB/s. The probe behind the record always lost, and each change of gateway sent the record again.
- **Fix:** each lost comparison doubles the assumed transfer time, up to 64 times, until no comparison has been lost for 5 s.
- **Cost:** the first such commits still take 6 s. Within 5 s of one change, a producer with a large backlog leaves a second slow gateway later.
- **Test:** `ProducerLivenessTest.commitsALargeRecordOnASlowUplink`.
