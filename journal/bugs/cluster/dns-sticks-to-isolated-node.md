# New clients stayed with a node that listened but did not serve

- **Found by:** an independent tester of the client fixes.
- **Showed:** resolutions and opens through one name timed out while two of its three nodes served.
- **Cause:** [an address counted as working](bootstrap-uses-first-dns-address.md) after the handshake, which a starting node completes before it closes the connection.
- **Fix:** it counts from the first message.
- **Test:** `NettyNetworkTest.leavesAnAddressThatClosesBeforeItsFirstMessage`.
