# Records without a key waited for a slow broker of another topic

- **Found by** an independent tester of the native producer ([script](../../reproductions/keyless-call-waits-for-slow-broker/README.md)).
- **How it showed.** Calls to a healthy broker took up to 2.8 s, and some were refused, but only if their records had no key.
- **Cause.** Such a record has no partition before it is admitted, so `AdmissionQueue` let it overtake nothing, and let nothing overtake it.
- **Fix.** It counts as a record for every partition of its topic. It still waits behind earlier calls for that topic, since it may be placed in one of their partitions.
- **Test:** `CongestionTest.admitsRecordsWithoutAKeyForAnotherTopicWhileOneBrokerHasNoCredit`.
