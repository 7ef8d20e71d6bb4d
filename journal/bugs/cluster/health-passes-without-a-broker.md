# `verdict health --wait` succeeded before any broker had registered

- **Found by:** independent testers, whose scripts then failed to create a topic.
- **Showed:** a lone controller was "Healthy."
- **Cause:** the check covered only the nodes that the controllers know.
- **Fix:** a cluster with a quorum and no broker has the problem `NO_BROKER`, and is degraded, if a broker is expected: a controller has that role too, or the command has more bootstrap servers than there are controllers.
- **Not covered:** the controllers cannot know how many brokers will follow the first.
- **Withdrawn:** the first fix made every cluster without a broker degraded. A script that waits for the controllers before it starts a broker then timed out, although release 0.4.0 documents that use. So did `full-disk-hangs-warm-up` and a test of `HttpIT`, which has its original form again.
  The reproduction now names the broker that has not started, as the testers' scripts did.
- **Test:** `ClusterSurveyTest.clusterWithoutABrokerIsNotHealthyIfTheCallerExpectsMoreNodes`, and the script `health-passes-without-a-broker`.
