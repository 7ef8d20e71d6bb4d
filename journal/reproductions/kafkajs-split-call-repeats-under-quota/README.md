Severity: other (duplicates, and a call that never succeeds)

# A kafkajs call above 17 MiB times out under a quota, and each attempt stores most of its records

- **Promise:** docs/kafka-compatibility.md: "A call may exceed the limit of a request". L10 and L11: above its quota a client is delayed and told the throttle time, and may exceed it by one request.
- **Trigger:** no fault. A default kafkajs producer with `producer_byte_rate=524288` sends 24 MB to 48 partitions in one call. Any call above 17 MiB and above 30 s of the quota is affected.
- **Cause:** `ProduceSplitter` turns the call into one request per partition, and `RequestThrottle.startRequest` makes each part wait for the debt of the earlier parts.
  The only response follows the last part, after kafkajs's `requestTimeout` of 30 s. kafkajs repeats the whole call five times, and never gets a throttle time. An unsplit request is charged once and answered at once.
- **Expected:** the call succeeds with 48 stored records, and the next call is delayed.
- **Observed:** "Request Produce(key: 0, version: 7) timed out" after about 190 s, with 198 to 203 stored copies of the 48 records.
- **Repeats:** 3 of 3, on 9957490d and 4d08101c. It passes in 0.6 s with `CONTROL=1`, and in 0.3 s with the quota and `RECORD_BYTES=340000` (16 MB, not split).
- **Possible fix:** let only a split request's first part wait for the quota.
