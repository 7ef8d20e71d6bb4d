# `getStatus` reported `OPEN` after the commit had returned

- **Found by:** an independent tester of the core.
- **Showed:** with two callers of one admin client and 80 ms of round trip, about 4 in 10 transactions.
- **Cause:** a call joined a pending request for the same handle, and responses had no request id.
- **Fix:** from cluster version 3 on, each call sends a `GetNumberedStatus`. Before that, a call that joined a request asks again after `OPEN`, which leaves only late answers to resent requests.
- **Cost:** two new messages; concurrent calls no longer share a request.
- **Test:** `AdminTest.statusAfterADecisionIgnoresAnEarlierCallsResponse`.
