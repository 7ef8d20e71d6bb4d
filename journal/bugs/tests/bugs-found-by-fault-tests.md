# Bugs found by fault tests on real processes

The simulator has its own list. These needed real files, RocksDB or a real file system. None gave a
wrong answer; each left a node or the cluster unable to recover by itself.

| Bug | Found by | Cause | Fix |
|---|---|---|---|
| A controller with a damaged RocksDB table halted at every start. | Reading the error path while writing `DiskRecoveryIT` | A corrupt store was an ordinary `IOException`, and nothing recorded it. | `CorruptStoreException` marks the directory as suspect before the halt, so the next start rejoins as a new member. |
| A damaged snapshot at the head of a segment was never repaired. | A known gap | Replicas start segments at different indexes, so no other replica has those bytes. | The head is stored twice, with the index slots in between, and a read repairs either copy. |
| A node could not start on a completely full disk. | A known gap | Each start writes a new identity file. | A 4 MiB `reserve` file is deleted when a start needs the space. |
| One full controller refused every commit of the shards that it led. | Reading `Leader.getAppendError` while writing `CrashRecoveryIT` | Only a stalled disk started a handover. | A full disk does too. |
| With every controller full, leadership moved back and forth ten times a second. | A 3 GB tmpfs, filled under load | Caused by the previous fix: a new leader's links report free space until their first heartbeat. | A leader waits one election timeout before such a handover. |
| A checkpoint on a full disk made RocksDB fail. | The same tmpfs | The flush ran out of space. | A flush waits for 128 MiB of free space. |

## Wrong guesses

- **"RocksDB resumes by itself after ENOSPC."** The first fix retried the operation. After space
  had returned, RocksDB logged `Cannot clear hard error` and repeated the old error every 5 s, so two
  of three controllers stayed blocked and the cluster committed nothing. Reopening the store would
  lose its write buffers, since its own WAL is off. So the flush now waits beforehand, and an ENOSPC
  from a background flush or compaction halts the node; the restart replays the state log. The
  injected `disk-full` could not show this, because it does not reach RocksDB's files.
- **Rebuilding a replica with a damaged head** was rejected: it discards acknowledged entries, and
  two replicas that do so at once lose data. If both copies of a head are lost, it is still not
  repaired. That replica then cannot serve the aborted ranges in it, or export it as a snapshot.

## A consumer stalled on single partitions after an outage of every node

This is finding 5 of [the independent check](../../decisions/independent-check.md), and probably finding 3.

1. A Java consumer that can reach no node returns to its bootstrap addresses and forgets its topic
   ids. Its positions still name the old leaders, so it opens fetch sessions there by topic name.
2. When metadata arrives, a request that removes a partition from such a session must still use
   names. It adds the broker's new partitions by name too, while the client files them under their ids.
3. Later requests use ids. The client expects `FETCH_SESSION_TOPIC_ID_ERROR` and would then start a
   new session, but Verdict accepted them.
4. Records of a partition that was added by name went out without a topic id, and the client skipped
   them without a log line. Its position did not change, so it never named the partition again.

A partition escaped if the response of step 2 held records for it, which a disk read prevented. That
explains the broker that read from disk, the stalls at the position of the power loss, and their end
at a leader move or reconnection. The cause was found by comparing `FetchSession` with the client's
`FetchSessionHandler`, which says in a comment that the broker handles the change.
`KafkaFailoverIT` reproduces it with a stock consumer, and `FetchSessionTest` with that class alone.

**Wrong guesses:** a lost wake-up, a disk read that always fails, and position validation. None was
found. The memory budgets were suspected too, and could not explain why the same consumer received
other partitions. But reading them showed five more ways to starve a partition, each of which now
has a test in `FetchSessionTest`:

| Defect | Fix |
|---|---|
| Lagging consumers could hold the node's whole response budget, and stop consumers that read from memory. | A session never takes more than it leaves free, so n busy ones get 1/(n+1) each. |
| Clients that read no response, such as isolated ones, kept their share for 10 to 20 minutes. | Above 75% of the budget, such a connection is closed after 5 to 10 s. |
| A watch that found no memory or failed to read waited for the next fetch, which `fetch.max.wait.ms` can delay by minutes. | It is retried after 100 ms, and a failed read is logged. |
| A consumer that needs over 5 s per response loses its read-ahead. Its next fetch was answered from the cached partitions before any disk read finished, every time. | That fetch waits for the first disk reads. |
| Its watches also restarted in a fixed order, so the first partitions always took the memory. | The least recently served partitions restart first. |

Disk reads still share one queue. The response budget bounds it, to an eighth of the heap.

## The end of an outage was recorded late

`FaultProfilesIT.refusesWithoutQuorumAndResolvesAfterwards` once found no call pending when the quorum returned,
although there had been `UNKNOWN` answers. `NodeFaults` polled the killed nodes together, and took the time after the
slowest reply. With six clusters on six cores, a starting node held a poll for up to 5 s, and one node answered 7 s
before the other. So every handle could be resolved before the recorded end. Each node now has its own polls, and the
outage ends when the first successful one was sent. The test is unchanged. T14's last figure can only rise by this, and
the checker excuses no more time than before.

## Partitions without a leader during a rebuild

In [run 12 of the independent check](../../decisions/independent-check.md), one broker lost its disk, and 31 partitions then had no
serving leader for 99 s, although two voters were up. One of the two lagged, and needed reads from the other's disk. Those
waited about 16 s in `CatchUpThrottle`, a FIFO queue that the rebuild kept filled with hundreds of groups. It ran one
read at a time, which on a saturated loop is about 10 a second. An appointee is replaced within 9 s, and its queued
reads are dropped, so the partitions made no progress. The simulator has too few partitions to build such a queue.

| Option | Assessment |
|---|---|
| Reads that a quorum waits for start first | **Chosen.** Urgency is evaluated when a read starts, since the other voter can fail while it waits |
| Four reads at a time, at the same byte rate | **Chosen**, for the case in which every group is urgent. Its gain was not measured by itself |
| Retention stays pinned while a read waits | **Chosen.** One group installed three snapshots in a row. Not measured by itself |
| An appointee that is catching up keeps its appointment | Needs a new field in the report, and the read would still wait for 16 s. Not built |
| The rotation of appointees skips non-voters | Saves a third of the turns, but in a partial partition only the non-voter may reach a majority. Not built |

`CatchUpPriorityTest` has that situation with either voter appointed, with and without a snapshot. Without the
change, none of the four cases serves within 2 s.
