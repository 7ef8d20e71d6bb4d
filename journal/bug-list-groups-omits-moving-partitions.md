# ListGroups omits the groups whose coordinator changes during the listing (open)

- **Found by:** an independent tester of the clients and connectors.
- **Showed:** during a broker's pause, 1 or 2 of 2,000 listings succeeded with 15 to 28 of 32 groups. Release 0.2 does the same.
- **Cause:** a client asks each live broker for the groups that it coordinates. The new coordinator can answer before the change, and the former one after it or not at all. No broker answers for a partition whose replicas are all down.
- **Considered, not built:** neither the requests nor the responses identify the listing or a metadata version, so each answer is correct by itself. Clients repeat a retriable error only at the same broker. A permanent error for some time after each change would fail ordinary listings, and only narrow the race. If every broker listed all groups, clients that concatenate the answers would report each several times.
- **Test, expected to fail:** `CoordinatorChangeTest.listsAGroupWhoseCoordinatorChangesDuringTheListing`.
