# A stalled partition or a handover refused producers as `OVERLOADED`

- **Found by:** an independent reviewer of [the brokers' overload report](../resources/election-collapse.md#many-producers), which caused it. No release has it.
- **Showed:** on real processes, while one partition's disk stalled under 200 commits/s, 9 of 10 calls of a producer of another partition were refused. A handover of 3 s refused 400 calls, although a failover alone must refuse none.
- **Cause:** a broker took any 32 votes of 2 s for their shard's backlog. But votes also wait for another partition's vote, and for a failover.
- **Fix:** the report requires that the shard's leader has reported a lack of CPU within the last second. The same script then had no refusal.
- **Rejected:** requiring that lack for over a second made admitted calls end as `UNKNOWN` in `commitsEveryAdmittedCallOfManyProducersDuringElections`.
- **Cost:** a shard that is slow for another reason, such as its disks, is again limited only by each producer. While a controller does lack CPU, the votes of a stalled partition still count towards its backlog.
- **Tests:** `ControllerOverloadTest.stalledPartitionRefusesNoProducerOfOtherPartitions` and `threeSecondHandoverRefusesNothing`, which failed before.
  With 200 µs per message instead of 150, the handover's backlog is slow enough for the producers' own limit, which refuses with or without the report.
