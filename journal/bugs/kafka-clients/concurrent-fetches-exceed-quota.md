# Consumers that share a quota exceeded it by one response each

- **Found by:** an independent tester of the quotas.
- **Showed:** 40 waiting consumers with a quota of 1 MB/s received 35 MB in 4 s.
- **Cause:** a fetch was checked when it started, and charged when it was answered, so all waiting fetches had passed.
- **Fix:** the quota is checked again when the response is built. While it is in debt, the response has the throttle time and no records, as in Kafka. Event loops that build
  responses at the same instant can still each pass with one.
- **Rejected:** delaying the encoded response. It would hold its memory, and the delays would add up beyond the request timeout.
- **Cost:** one more lookup of the quota per response, if quotas exist.
- **Test:** `QuotaTest.limitsConsumersWhoseFetchesWaitTogether`.
