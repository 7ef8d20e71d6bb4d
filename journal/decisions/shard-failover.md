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

With one pause of a controller every 4 s in `dense`, twelve faults each, the checkouts' p99 fell from 825 to 600 ms, and the p99.9 from 995 to 694 ms.

Real processes in three alternating pairs: 5 controllers, 3 brokers and the load on 4 cores, with C1 only, at 1,500/s under the storm. In 48 s a shard's leader was paused four times and killed twice.
The later build also has other changes to credits, brokers and the transport. Every run passed its history check, without a refusal or an `UNKNOWN`.

| Commit | p50 | p99 | p99.9 | Longest |
|---|---|---|---|---|
| a0e45a42 | 350, 354, 348 | 781, 741, 765 | 895, 830, 943 | 996, 931, 1,050 |
| e267e093 | 338, 332, 350 | 621, 598, 638 | 795, 755, 791 | 1,061, 827, 864 |

The following are single runs.

| Setup | Case | Result in ms |
|---|---|---|
| 4 cores, 8 brokers, 5,000/s | a shard's leader is paused twice, without the storm | longest checkout 322 and 272 |
| Stand-in, 40,000/s | `elections` | p50 387, p99 670, p99.9 807; no `UNKNOWN`. 1,931 calls were refused, probably in the ramp's backlog |
| The same | `failures` | A paused leader was replaced after 452 and 494 ms, of which the timeout took about 350. The run had collapsed in its ramp, before any fault; after that backlog, the worst seconds' p99 was 922 to 1,499 |
| 81 machines with much stolen CPU time | the worst second's p99 after a pause; a pause; a kill | from 1,073; 979; 1,221 to 930; 1,090; 778. That build lacked the votes outside the window |

On the stand-in, the pauses of the saturated machine extend the timeout. A measured pause includes up to 75 ms of the probes' interval, which a busy leader does not need; that is not corrected.

## A slow second of a leader

On 81 machines, the slowest seconds followed the return of a shard to its controller, with a p50 of 1.0 to 1.6 s for two or three seconds. Two causes were found.

- **Cold code.** A restarted controller compiled for 3.2 CPU seconds when it first led. It now [warms up](warm-up.md#a-restarted-controller) while it follows.
- **The windows.** That controller's two loops used under one core together, so it was not saturated. But a queue delay above 50 ms halved the brokers' windows down to 16, and the storm's round trip needs about 64.

`dense`, with a leader whose iterations wait 90 ms for a processor during 1.4 s; four faults of one seed:

| Congestion rule | Longest checkout per fault, mean | p99 |
|---|---|---|
| Queue delay above 50 ms | 1,649 | 1,481 |
| The same, and a window keeps twice its recent rate times its round trip | 1,386 | 1,341 |
| Above 150 ms. Two further tests of `ControllerOverloadTest` failed | 1,037 | 898 |
| **Above 50 ms at a utilization of 0.75 or more, and otherwise above 200 ms** | 1,047 | 837 |
| No window | 920 | 817 |

The second row's rule added nothing to the chosen one, and was not kept. The chosen rule has not been measured on separate machines.

## The handover

After a stall of 3 s the model resolves the last transaction within about 60 ms. What remains is processor time: the backlog's answers, markers and fetches compete with new checkouts.

| Setup | From the end of the stall to the last answer |
|---|---|
| 3 controllers and 3 brokers on 4 cores, 5,000/s | at most 1.4 s in the first handover; the longest checkouts of the next two ended 572 and 424 ms after it |
| 5 controllers and 8 brokers on 4 cores, 5,000/s | 1.8 s |
| Stand-in at 40,000/s, which committed at most about 50,000/s | 7.8 s, including the calls that waited for credit; 3 million refusals |

So 0.5 s needs a machine that can finish 120,000 commits in that time. All three runs precede the chosen congestion rule.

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

## A split vote after a pause

In a run on separate machines, two controllers campaigned 23 ms apart for a paused leader's shard, and the next campaign followed 1.1 s later. That one fault set the run's p99.9 of 2.0 s.
A candidate repeats a lost election after 200 ms, but it counted on the paused leader's vote until that node's longer timeout as a peer had passed, and never looked again.
That cause is inferred from the code, since the votes are not logged. A candidate now leaves the leader that it replaces out of that count; if that node votes after all, the candidate wins first.
`RaftElectionTest.repeatsASplitVoteWithoutWaitingForThePausedLeadersVote` forces such splits. Why both nodes took themselves for the first successor was not found.
