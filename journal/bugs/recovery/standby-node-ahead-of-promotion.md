# A standby node that was ahead of the promotion halted with a divergent log

- **Found by:** an independent tester of the fixes of the backups.
- **Showed:** the store lost its newest objects, which one node of the standby had applied. After the promotion, its `follow` exited with 0, and the node halted with "Conflict with a committed entry".
- **Cause:** only the answer to a probe checked that the node had not passed the selected point, and a majority of answers suffices.
- **Fix:** the completion checks it too, and tells the operator to start the node empty. An interrupted completion has also passed that point, so the node stores the generation file between the check and the first entry, and skips the check if it finds that file.
  The completion also reads the metadata again if its copy on the heap is later than the point.
- **Cost:** a completion that release 0.4.0 began cannot be resumed, so that node starts empty.
- **Tests:** `PromotionFaultTest.nodeThatIsAheadOfThePromotionDoesNotComplete`, and `StandbyTest.nodesResumeAfterLosingPowerDuringThePromotion` for the resumption.
