hang: with the new consumer defaults, a large record is never delivered over a link that is above the documented minimum

- **Promise:** docs/kafka-compatibility.md, "Silent brokers": raise the request timeout only "if a consumer gets less than 2 Mbit/s per broker, or if you raise the fetch size". Topics allow records of up to 8 MiB.
- **Trigger:** one record of 4 MB, a link of 5 Mbit/s, and `verdict consume` with its defaults. `AtMostOnceConsumer` and the Spring starter use the same `ConsumerDefaults`, but were not run.
- **Cause:** `fetch.max.bytes` does not limit the first batch of a response. Its transfer takes 6.7 s, and `ConsumerDefaults` lowers `request.timeout.ms` to 4.6 s (from 10 s; from 30 s for the libraries). Each attempt times out and starts again. A batch of 8 MiB needs 15 Mbit/s per broker.
- **Expected:** the record.
- **Observed:** no record. With `--exit-at-end`, the error is "No progress for 30 s", which names no setting. The consumer of the build before 28841722 reads it (`CONSUMER_HOME`), and so does this one if the bytes are 8 records (`CONTROL=1`).
- **Repeats:** 2 of 2.
