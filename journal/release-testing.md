# Bugs found by CI and by following the manual

| Symptom | Cause | Fix |
|---|---|---|
| `recover --accept-data-loss` printed "Recovered." and left every partition without a leader, in about 1 run of 8. | The command lists brokers from the client's metadata. The client had drawn a controller with an empty disk as its source and would leave it after 900 ms, while `describeCluster` gives up after 1 s and then reports no brokers. A restarted survivor can also know no broker until it leads. | The client leaves an empty source at once. After recovering the metadata log, the command lists the nodes again. |
| A command that followed a kill found the data directory in use. | A process loses its command line, by which the local cluster recognizes it, before its last thread closes its files. | Stopping and starting wait for the directory lock. |
| The nodes of `cluster start` ended with the terminal. | SIGHUP. | They start under `nohup`. |

The first guess for the first bug was the directory lock. The failing assertion was a health check 120 s
later, which a lock race cannot explain; a shell loop of the same steps reproduced it in the second batch.
