# Metadata within every limit halted the controller at every start

- **Found by:** an independent tester of the limits.
- **Showed:** after 9,900 topics, 10,000 ACLs and 2,000 quotas with the longest names, the controller halted with "MetadataUpdate has 17226532 bytes" whenever a broker subscribed.
- **Cause:** a snapshot is one message. The count limits were assumed to keep it below 16 MiB, but characters can have three bytes, and replica sets vary in size.
- **Fix:** wire version 5 carries 48 MiB. By calculation, release 0.4 admits at most 45 MB, so a cluster that it has filled starts again once its nodes are upgraded.
  `MetadataSizeLimit` refuses a request that would take the encoded snapshot beyond 3/4 of the cluster version's limit on messages. It encodes the snapshot only when the entries since its last measurement could reach that limit.
- **Rejected:** pages would need reassembly in three receivers, each of which holds the whole snapshot anyway. Refusing full-width digits would remove only this script's trigger.
- **Cost:** before cluster version 5, metadata above 12 MiB cannot grow. A client of release 0.4 cannot connect if the topics that it may see exceed 16 MiB.
- **Tests:** `MetadataSizeLimitTest`, `NettyNetworkTest.carriesTheLargestMetadataOfEarlierReleases`.
