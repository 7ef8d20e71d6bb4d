# A pattern subscription ignored new topics after a failover

An independent tester restarted the coordinator of an idle offsets partition, and a new matching topic was assigned only after the idle time. The
offsets clock resumes at the last commit, so the stored time of the last resolution was in its future.

A loaded resolution now counts as expired, so the next heartbeat resolves the pattern again. Advancing the clock to that time was rejected: it may
come from a wrong wall clock, and would expire offsets early. Cost: one resolution per group and failover.

Test: `GroupCoordinatorTest.matchesPatternWithNewTopicAfterFailoverOfIdlePartition`.
