# Nodes that ran through a restore kept serving

- **Found by:** an independent tester of restores.
- **Showed:** two resumed brokers acknowledged writes that were lost. A resumed controller published abandoned metadata.
- **Cause:** a refusal only closed the connection.
- **Fix:** a node halts once it conflicts with a majority of serving controllers (`ControllerConflicts`). Only its own
  connections to the configured addresses count, so a trial restore halts nothing. After a long pause, a controller
  defers subscriptions and polls, so that the halt comes first (`ResumeDelay`).
- **Cost:** a message of wire version 3, and that delay.
- **Limit:** such a node serves until it reaches the controllers. A lease would prevent that, but would stop every
  partition during a controller outage.
- **Test:** `ConflictingHistoryTest`: `runningBrokersThatMissedTheRestoreHalt`,
  `runningControllerThatMissedTheRestorePublishesNothing`, `controllersAtOtherAddressesHaltNoNode`.
