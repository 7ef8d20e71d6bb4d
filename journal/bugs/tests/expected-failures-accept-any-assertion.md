# Expected failures accepted any assertion, and two load tests could not regress

- **Found by:** a reviewer of the tests of release 0.4.0.
- **Showed:** 45 `@ExpectedToFail` tests accepted every `AssertionError`, so a failed setup or a timeout satisfied them. Two load tests were satisfied by one failing seed of 150 or 40, so they could not notice that more seeds fail.
- **Fix:** only the deciding assertion runs inside `assertAll`, and the marking accepts only its `MultipleFailuresError`. Two further tests count the failing seeds among 20. At the time, 1 missed the recovery from a stall and 6 missed the latency at an overload's onset. The limits are 4 and 12, because any change redraws the seeds: at the known rates of 1/20 and 1/3, each limit is exceeded by chance in under 0.5% of the changes.
- **Not covered:** the deciding assertion can still fail with another wrong value than the known one.
- **Cost:** about 50 s of one core.
