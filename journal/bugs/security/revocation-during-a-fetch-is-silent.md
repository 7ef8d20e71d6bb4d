# A consumer got no error if its permission was revoked while its fetch was waiting

- **Found by:** an intermittent failure of `KafkaSecurityIT.commitsAndConsumesUntilReadIsRevoked`, when the revocation took less than the fetch's wait of 500 ms.
- **Cause:** `FetchSession` stopped the partition's watch and recorded the error, but did not add the partition to the response. Later fetches saw no further change of the ACLs. The consumer received no records, and no error either.
- **Fix:** such a partition is part of the response, as it is when a fetch starts.
- **Test:** that test now waits for 5 s in each fetch, so the revocation arrives during one.
