# DeleteAcls through a lagging broker missed an ACL

- **Found by:** reading.
- **Showed:** in the simulator, a filter for all ACLs succeeded and left one that had just been created.
- **Cause:** the broker matched the filter against its own copy of the metadata.
- **Fix:** it first has the metadata leader confirm that copy, and otherwise answers `REQUEST_TIMED_OUT`.
- **Cost:** one confirmation per request.
- **Test:** `DelayedRequestTest.aclDeletionThroughALaggingBrokerFindsTheLatestAcl`.
