# A long upload was aborted as `PRODUCER_LOST`

- **Found by:** an independent tester of the core.
- **Showed:** a producer that sent 60 MB over 100 Mbit/s lost its transaction.
- **Cause:** it dropped its pings while its writes kept the gateway connection above the watermark.
- **Fix:** pings ignore the watermark.
- **Test:** `TransactionTest.pingsBrokersWhileItsWritesFillTheGatewayConnection`.
