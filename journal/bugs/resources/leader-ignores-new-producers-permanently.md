# A healthy leader permanently ignored new producers

- **Found by:** an independent tester of the clients.
- **Showed:** producers closed while a leader was paused and their gateway's queue to it was full. After nine such pauses, every new producer's commit to that leader timed out.
- **Cause:** `ForwardingQueues` dropped `ClientClosed` like a request, but nobody resends it. The leader kept each such producer until `REMOTE_CLIENTS` was full.
- **Fix:** a close is queued whatever the budget, in its order. Beyond 65,536 queued closes the gateway closes the connection, which frees all of its producers at the leader. Relays use the same queues.
- **Cost:** up to 2 MiB beyond the budget for each stalled connection.
- **Test:** `ForwardingQueuesTest`.
