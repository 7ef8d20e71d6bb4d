# A consumer missed its partition's move from a stalled event loop

- **Found by:** simulation seed 940013563 of release 0.4.0, and then an independent tester on real processes.
- **Showed:** one event loop of a broker stalled while the other replicas were down. Its partitions moved when those returned. 60 s later, 5 of 8 consumers still got empty responses from the old leader.
- **Cause:** the partition's own loop reports a move, and it was stalled. The session compared the leader with its node only when a broker left the service, and this broker had left it long before the move.
- **Fix:** after every metadata change of a partition, each session compares all its partitions with the metadata, whether or not its broker is in service. So does each new watch.
  A partition is exempt while the client's leader epoch is above the metadata's, since a successor would otherwise refuse its first consumers. A proxied partition is exempt too.
- **Cost:** an event loop scans its sessions' partitions at most every 10 ms while partitions change.
- **Test:** `StalledLoopFetchTest`. The seed draws another run on the present code, so it was not replayed.
