# A restored Flink job committed only two transactions after a topic's deletion

An independent tester who reviewed [an earlier fix](topic-deletion-loses-flink-checkpoint.md) restored a job of four subtasks with one. Every restore failed
on the third pending commit, and the remaining transactions timed out.

Only EndTxn version 4 counted as resumed. Flink resumes all of a subtask's transactions with one producer, which changes to version 5
after two requests.

A connection that has sent version 4 now resumes every transaction, except those of a transactional id that it has initialized since
(`ResumptionState`). Its commit of an aborted transaction gets the error that Flink skips. If that connection breaks, the job fails once
more, and the next restore continues. Matching the `client.id` was rejected: unrelated producers can share one, and their commits must stay atomic.

Test: `KafkaProtocolIT.resumesLaterTransactionsOfAConnectionWithVersion5`.
