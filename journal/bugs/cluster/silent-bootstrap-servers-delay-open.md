# Silent bootstrap servers delayed a producer's open

- **Found by:** an independent tester of the core.
- **Showed:** behind 20 silent addresses an open took up to 23 s, and behind 60 most failed.
- **Cause:** the delay between attempts doubled with each pending one.
- **Fix:** without a gateway it shrinks instead, until every bootstrap server has an attempt.
- **Test:** `TransactionTest.opensBehindManySilentBootstrapServers`.
