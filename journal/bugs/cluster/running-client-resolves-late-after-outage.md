# After an outage, a running client's resolution waits for TCP's backoff

- **Found by:** an independent tester who checked histories against the promises.
- **Showed:** packets were dropped for 30 s, and two of three controllers returned without the brokers. A running `VerdictAdmin` resolved a handle after 23 s, and a new one after 0.6 s.
- **Cause:** a client tested only connections with an unanswered use, which a subscription never had. The router's pings had put those connections into retransmission backoff, so the new leader's announcement waited for the next retransmission.
- **Fix:** a subscription always counts as a use. When one connection to a node times out, the client also tests its other connections to that node.
- **Cost:** none while the controllers answer, because their announcements make a ping unnecessary. During an outage, an idle client reconnects to each controller about every 3 s.
- **Test:** `SilentNodeResolutionTest.runningClientReplacesConnectionsThatAreInRetransmissionBackoff`.
