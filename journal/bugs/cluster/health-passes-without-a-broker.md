# `verdict health --wait` succeeded before any broker had registered

- **Found by:** independent testers, whose scripts then failed to create a topic.
- **Showed:** a lone controller was "Healthy."
- **Cause:** the check covered only the nodes that the controllers know.
- **Fix:** a cluster with a quorum and no broker has the problem `NO_BROKER`, and is degraded.
- **Not covered:** the controllers cannot know how many brokers will follow the first.
- **Cost:** a script that waits for health before it starts the first broker now times out.
- **Test:** `ClusterSurveyTest.clusterWithoutABrokerIsNotHealthy`, and the script `health-passes-without-a-broker`.
