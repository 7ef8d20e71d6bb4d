# Commands answered from a controller that was cut off

- **Found by:** an independent tester.
- **Showed:** about half of the calls denied a new topic, and `verdict audit` passed without reading a replica.
- **Cause:** a new admin client answered from the first metadata that it received.
- **Fix:** as for [the restarted cluster that denied topics](restarted-node-denies-topics.md). An announcement counts only if its quorum is younger than 2.4 s. The cluster's description and the list of open transactions are needed without a quorum too, so they wait about 1 s at most.
- **Test:** `StaleMetadataTest.newAdminClientDoesNotAnswerFromAControllerThatIsCutOff`.
