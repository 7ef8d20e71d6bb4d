Severity: other (duplicates without a fault; needs brokers of 0.4.0 at cluster version 3)

# An upgraded broker names a 0.4.0 broker as kafkajs's proxy, although that broker does not forward

- **Promise:** docs/kafka-compatibility.md: kafkajs has a proxy "at every cluster version, unless a broker still runs release 0.3", and that broker "forwards its requests".
- **Trigger:** a rolling upgrade from 0.4.0 while `cluster.version.max=3` is still set. The controller and one of three brokers are upgraded, and the cluster is healthy. Default producers then send calls to six partitions.
- **Cause:** `ProxySupport.recordReleases` takes wire version 4 as proof that a broker forwards. Release 0.4.0 has that wire version, but forwards only from cluster version 4.
  It stores the partitions that it leads and refuses the others, so kafkajs repeats the whole call. Below cluster version 4, the proof must be wire version 5.
- **Expected:** no duplicates among 432 acknowledged records.
- **Observed:** 18 duplicates on 9957490d, and 33 on 4d08101c. No record was lost.
- **Repeats:** 2 of 2. There are no duplicates with `CONTROL=1` (only 0.4.0) or with `VERSION_LIMIT=4`. `VERDICT_RELEASE_0_4` must name release 0.4.0.
