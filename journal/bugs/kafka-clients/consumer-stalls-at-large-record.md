# With the new consumer defaults, a large record never arrived on a slow link

- **Found by:** an independent tester of those defaults, before their release.
- **Showed:** `verdict consume` never received a record of 4 MB at 5 Mbit/s, which it had read before.
- **Cause:** `fetch.max.bytes` does not limit a response's first batch, so every attempt exceeded the request timeout of 4.6 s.
- **Fix:** the command, which often runs far from the cluster, has a timeout of 30 s again.
- **What remains:** `AtMostOnceConsumer` and the Spring starter keep 5 s, because a silent zone would otherwise stop them. With batches above the default limit of 1 MiB, they need six times the bandwidth that they did. The manual and the upgrade steps give the rate.
- **Test:** `ConsumeCommandTest`, which checks only the setting, and the tester's script.
