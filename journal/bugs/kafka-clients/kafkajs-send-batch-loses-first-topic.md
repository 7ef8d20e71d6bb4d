# A kafkajs `sendBatch` loses its first topic when its proxy changes (open)

- **Found by:** the developer of the proxy, with a script.
- **Showed:** a call with two topics succeeds, and only the second is stored.
- **Cause:** kafkajs looks up each topic's leader separately, and awaits a connection in between. If a concurrent call learns of another proxy during that wait, the call has
  two requests. If the first then fails, the retry skips the new proxy, which has answered. That proxy receives the same bytes as from a `send`, and the former one may receive nothing.
- **Remedy:** one topic per call.
- **Test:** `ExternalClientsIT.kafkajsDropsNoTopicOfACallWhenItsProxyChanges`, which is expected to fail.

**Attempt: a constant, additional node id for the proxy.** Each request then has all topics, and the test's scenario stored both. It was not kept:

| Finding | Evidence |
|---|---|
| An admin client asks the proxy twice for its groups | `listGroups` returned 15 entries for 12 groups |
| Only `allowAutoTopicCreation` distinguishes an admin client's Metadata request, and producers can switch that off too | kafkajs's source |
| A call during a change of proxy is sent twice in full even if nothing fails, with new sequence numbers. Today it is stored once | kafkajs's source |
| The bootstrap object can keep a wrong id, after which every call fails | kafkajs's source; 30 producers with eight disconnections each did not show it |

A refusal of the new proxy's first request does not help, because the concurrent call receives it. A separate listener for proxies would remove the first, second and fourth finding.

**Second attempt: a new rack for the proxy in every Metadata response.** kafkajs then replaces its object for that broker, and a retry no longer counts it as answered. The test's scenario still lost the first topic, also with the bootstrap server as the new proxy.
kafkajs's log showed why: the request to the former proxy timed out, and after a timeout the retry sends neither a Metadata nor a Produce request. Six producers that refreshed their metadata every 100 ms also opened 341 connections in 8 s, instead of 12.

So once the new proxy has answered, no broker takes part in the loss. And before that, its request equals a `send`. Only the first attempt's approach remains, which keeps the call from being split.
