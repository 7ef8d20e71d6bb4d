outage

# A second old copy halts a node whose own copy returned while a controller was down

- **Trigger:** all three disks are replaced in turn. Node 1 returns to a copy of its former disk while node 2 has restarted and node 3 is down. Later, node 2 returns to a younger copy of its former disk.
- **Expected:** the cluster becomes healthy again.
- **Observed:** node 1 halts as an old copy, so two of three replicas are lost.
