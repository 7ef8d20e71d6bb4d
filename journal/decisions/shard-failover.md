# A shard's failover in six hops

## Problem

While one shard has no leader, its open transactions hold back the readers of nearly every partition: at 60 writes per second, a partition gets such a blocker within about 100 ms.
Under the storm every hop costs 25 to 45 ms, and [deferring the blockers](waiting-for-earlier-transactions.md#options-under-the-storm) takes as long as the failover. So the failover itself had to shrink.

## The model

`StormModel` runs the storm with Kafka's consumer in the simulator, at the benchmark's rate per partition and per producer. `FailoverReport` prints its percentiles and the steps of each failover.
Its size `medium` has 15 brokers and 1,800 checkouts/s. `dense` has 6 brokers and 4,000/s, which is also the benchmark's rate per broker.

With real processes (5 controllers, 6 brokers, 1,200/s, ten faults of controllers, release 0.4 before these changes), the p50 was 338 ms and the longest checkout per pause 758 to 877 ms.
The model has 338 ms, and 743 ms on average, at most 1,040. On 81 machines every hop takes 7 to 12 ms longer, so the p50 is 408 ms.

Two details were missing at first. An injected delay holds a message in its sender, so a pause also stops the messages in flight, and the followers' logs end at different entries.
And only `dense` fills the brokers' windows.

## The steps

| Step | Hops before | Hops now | Floor |
|---|---|---|---|
| Timeout of a paused leader, under load | 150 ms, and the pre-vote's round trip | 125 ms plus the longest gap between its messages | the longest healthy pause |
| Evidence that a majority has lost the leader | 2, or 4 if the first successor's log was shorter | 1, which overlaps the timeout | 0 |
| Vote | 2 | 2, beside the announcement and the resent votes | 1 |
| The term's first entry, beside the announcement and the resent votes | 2 | 0 | 0 |
| The growth of the brokers' windows | 0 to 4 | 0 | 0 |
| Decision | 2 | 2 | 2 |
| Push | 1 | 1 | 1 |
| **Sum** | **9 to 15** | **6 after a kill, 5 after a timeout** | **4** |

| Change | Why it is safe |
|---|---|
| Followers send each other a `Suspicion` 50 ms before their timeout. The best successor requests votes as soon as its timeout ends (`Suspicions`). | It only selects a candidate. The pre-vote remains for every other campaign, and for peers of release 0.3. |
| A voter with a longer log of the same last term sends the difference with its vote. | Both logs are prefixes of one leader's, so nothing is truncated. The candidate counts the vote only once its log is as long. |
| A candidate announces itself, and holds the requests. Nodes return to the elected leader after 500 ms. | It only routes requests. It is no evidence of a quorum. |
| The elected leader decides before its first entry commits (`ElectedLeader`). | It requires that the inherited entries only decide transactions and use keys, and it holds the requests for those. Answers still wait for the commit. |
| A broker resends the last 700 ms of votes outside its window, unless a controller is congested. It sends no inquiry for them. | A window only limits load, and a peer has just served that rate. |

## Results

Simulated means in ms after the fault, over 12 to 27 failovers of two or three seeds. "Resolved" is when no partition waits for a write that it had at the fault.
Each row adds one change. The rows draw different faults, so differences below 20 ms are noise.

| Size | Change | Kill: elected; resolved | Pause: elected; resolved |
|---|---|---|---|
| `medium` | Before | 161; 375 | 288; 546 |
| | Suspicions and the shorter timeout, with the best successor among the logs that can win | 182; 462 | 288; 515 |
| | Entries with the votes | 124; 350 | 241; 475 |
| | The candidate's announcement, and decisions with the first entry | 147; 293 | 228; 379 |
| `dense` | Before | | 314; 616 |
| | All of the above | 160; 360 | 237; 426 |
| | Votes outside the window | 127; 311 | 248; 417 |

RESULTS

## Wrong guesses

- **That a vote needs no entries if every follower knows every log's end.** The second longest log can win, but needs both shorter ones. One fsync stall then delayed the election by 300 ms, a second
  candidate deposed the winner, and the shard served after 1,396 ms.
- **That a lease of a fraction of the timeout is harmless.** With the 1,600 ms of a second successor, two thirds of it let one follower with a shorter timeout depose a leader that paused for 1,200 ms.
  The former three quarters were exactly those 1,200 ms, which is why `backlogThatSilencesEverySuccessorCausesTwoElections` depended on a timer's phase. The lease now ends 50 ms before the timeout.
- **That all followers agree on the order of the successors.** When a stall of all disks ends, each knows of its own recovery first. Two or three campaigned, and the split vote cost 200 ms in four of six real groups.
  The order now uses each node's own report, and a node waits a round trip after changing that.
- **That aborts would be the last blockers,** since their producer resends them in four hops. They are, by about 35 ms, but without any aborts the longest checkout was the same: 680 ms against 666 on average.
  So gateways still keep no requests.

## Not built

| Option | Why not |
|---|---|
| Followers vote unasked, which is the floor's one hop | The resent votes take two hops, so it gains only with an earlier announcement. That would need a retraction, or votes to two controllers. Both together save about 50 ms. |
| A candidate that leads on the votes of three others, before its own is synced | It would save about 200 ms in the 3 to 6% of elections in which the candidate's disk has just stalled. That affects only the p99.9, and weakens an invariant. |
| A partition's followers vote, or a shard's followers push | Each saves one hop of every checkout, but triples the votes or the pushes. |
| Successors that balance the shards | Any one shard's failure holds back all readers, so uneven leadership does not lengthen the tail. |
