# A manual for a newcomer

## The problem

The manual had 59,000 words. Earlier rounds had kept it from growing by compressing its sentences, until many had no subject and used terms that no page defined.
Each bug fix had also added its mechanism to a user's page, so the rules that a user must follow were hidden among rules that only a maintainer needs.

## Options

| Option | Result |
|---|---|
| Compress the sentences further | This had caused the problem. |
| Keep every fact on its page, in whole sentences | The pages would grow, and the rules for users would stay hidden. |
| Keep what a user must know or do, and move the mechanisms to the journal | Chosen. The developers' pages shrink only a little, because whole sentences and complete examples use most of the space that was freed. |

The examples were fragments that named undeclared variables, and nothing compiled them. Wrapping each fragment in a hidden class would have kept them short, but a reader would still have had to guess the imports:
`Handle`, for example, is not in the client's package. So each example is a complete source file, and `ManualExamplesTest` compiles it against the shaded libraries that an application gets. `ManualLinksTest` checks the links and their anchors.

[How brokers answer each Kafka client](kafka-client-rules.md) has the rules that left the compatibility page, and [the fault model's entry](fault-model.md#tests-of-the-remedies) the tests of its remedies.

## Mechanisms that left the architecture page

These held in release 0.4.0.

- Each controller has one budget of 29,000 packets per second (`ShardPacketBudget`). Replication, evidence reads and heartbeats have fixed shares of it, and votes, inquiries, producer checks and their answers get the rest.
- While a shard has a backlog, it gets only a few hundred such inquiries per second from each event loop.
- Votes and inquiries wait on the brokers while a controller is behind, so that its heartbeats pass: each connection has a window, which halves when the queue delay of the controller's event loop exceeds 50 ms, or 200 ms if that loop uses under three quarters of a core (`ShardSender`).
- A broker checks an unknown producer epoch with its shard. After a few checks it fetches all of that shard's open epochs at once, and renews that list (`EpochListRequester`).
- Lookups wait in a queue of their own, whose refusals shrink each client's window (`LookupQueue`, `LookupWindow`).
- Reduced grants travel in the polls of the controllers, in their announcements and in the gateways' status.
- A producer has one account per shard, one per broker loop and one for all of its work (`ProducerCredits`). Beyond what its answers have earned, it gets only a share of its gateway's fixed pool (`CreditPool`).
- A reduced grant applies only to a producer whose demand exceeds 1.5 times its throughput, or which already refuses calls. So a higher latency alone does not limit it.
- An appointed leader fences a majority at its epoch, adopts their most up-to-date log, and commits
  an entry before it serves (`Takeover`). A wrong appointment therefore costs only time. The successor of a silent broker
  already fences while the metadata log commits its appointment, but appends nothing before that commit (`ProposedAppointments`).
- Cost follows traffic. Idle partitions are silent, heartbeats are per connection, and all messages
  of one loop iteration to one peer share a system call. Two brokers replicate in both directions over
  one connection (`SharedConnections`).
- A busy leader holds the writes that carry a native commit until its next **tick**, a multiple of 4 to 16 ms on the wall clock (`TickQueue`, `LoopPacer`). The writes of one tick share all later
  packets and fsyncs without waiting again. Below 1,500 writes per second and event loop, or 500 when processors are scarce or round trips are long, no write waits.
- One message carries an iteration's appends for all partitions of a connection, and one answers them (`AppendBatcher`). A follower writes them to the
  write-ahead log at once, and adds and applies each partition's entries together, within 200 ms or before a takeover (`BatchReceiver`).
- A write's sequence follows shard 0's log time (`WriteSequences`). A partition drops the sequence state of idle native producers, and raises one replicated
  bound that rejects their older writes (`SequenceExpiration`).
- All groups of a node share one write-ahead log, so one fsync covers them all. While the event loops are busy without ticks, fsyncs are up to 2 ms apart (`WalWriter`). With ticks, a leader's own appends wait up to half a tick for the fsync of the node's followers (`LoopLogStore`). Applied entries move
  to per-group segments, and a checkpoint frees the log ([disk format](../../docs/disk-format.md)).
- A voter is a node id and a directory id. A node with an empty disk catches up as a learner and
  then replaces its old identity. Disk reads for catch-up are limited per event loop (`catch.up.rate.mib`), and
  those that a group's quorum waits for come first; for a shard or the metadata log they are unlimited (`CatchUpThrottle`).
- A separate process, the **archiver**, pulls an [online backup](../../docs/backup.md#how-a-restore-point-is-taken) (`Archiver`). A controller takes each cut (`CutTaker`), during which the shards
  postpone their appends for one round trip (`ShardHold`). Nodes serve only committed entries, snapshots and key scans, and retain nothing for the archiver (`LogServer`).
  A restore replays them through a node's own storage (`NodeRestorer`), omits what may depend on later decisions (`CutFilter`), and starts a new generation.
- A standby's nodes apply each restore point once the next one exists (`StandbyNode`). A promotion closes the archive (`Promoter`), and fences the primary: a flag in the metadata
  stops partitions and administration, and each shard logs a seal, after which no leader appends (`LeaderLog`).
- Nodes remember each other's synced positions. A node whose disk lacks a witnessed position sets
  its logs aside and rejoins as a new member (`StartupCheck`, `RollbackDetector`). Nodes that a restore separates refuse each other instead
  (`IncarnationKey`). Clients remember the nodes' runs, which reveals a rollback of all nodes (`RunWitness`).
- A restore keeps the entries that every possible leader holds (`ProvenPrefix`). After any loss, a shard withholds the
  outcomes of its other entries from clients (`LossDeclarer`, `WithheldOutcomes`), and partitions deliver only the commits that a marker proves (`OutcomeSettler`).
- A new partition leader defers only the transactions that its predecessor logged as long-running. A leader serves those only after a majority has confirmed its leadership.
- A shard replica that reports no commit of a deferred transaction also tells the shard's leader, before it acknowledges any further entry. That is how the commit's answer knows of the deferral.
- If a topic's deletion times out, each shard learns that from the metadata leader and removes its marks (`DeletionMarker`).
- In a shard's election, a voter sends the entries that the candidate lacks with its vote. The pending commits share a quorum round with the term's first entry, unless an inherited entry concerns their transaction or key, or changes an epoch.

## Rules that left the client guide

- Credit is counted in bytes, with 512 more for each call and record. Any credit admits a call of any size. A producer whose demand stays below 1.5 times its throughput keeps a credit time of 1.5 s. A slow network raises the credit time too, and a node grants 1.5 s while its JVM is compiling.
- A producer connects to the partition leaders after at least 32 writes, at more than one write per broker event loop in 2 s.
- A request is overdue after 1.5 times the longest recent response time. A producer resends one overdue request per second, plus one per 20 responses, and any request after 3.3 s. After errors, the backoff holds a producer to about 100 retries a second and an admin client to 10,000.
