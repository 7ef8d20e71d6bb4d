# A slow broker delays and refuses the calls for a healthy one (open)

- **Found by:** an independent tester of the speed work, with [a script](../../reproductions/slow-broker-blocks-other-calls/README.md).
- **Showed:** one producer sent most of its bytes to a throttled broker that could not be replaced. Of its calls to a healthy broker, 76 to 85% were refused, and some waited 4.6 s. Release 0.4.0 refused 73%, after at most 1.2 s.
- **Cause, by reading:** the slow broker's charges exhaust the account of all work, and no call overtakes then. The longer wait comes from [the new credit rule](../../decisions/credit-feedback.md).
- **Fix:** none has been tried. One destination's part of that account could be limited while the others answer promptly.
- **Test:** `CongestionTest.admitsCallsForOtherPartitionsIfASlowBrokerHasMostOfTheBytes`, expected to fail.
