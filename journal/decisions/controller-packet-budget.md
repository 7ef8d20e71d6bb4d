# One packet budget per controller

## Problem

A controller's machine receives at most 30,000 to 58,000 packets/s, and only votes, inquiries and outcomes were limited.
The load simulator counted what the average controller receives per second, by the messages in each packet. It has no bare TCP acknowledgements.

| Kind | 60 brokers, 40,000/s, scale 10 | After | 200 brokers, saturated, scale 100 | After |
|---|---|---|---|---|
| Votes | 2,120 | 2,070 | 960 | 980 |
| Position reports | 950 | 120 | 3,200 | 400 |
| Heartbeats, polls, pings and other reports | 700 | 700 | 1,750 | 1,560 |
| Evidence reads | 0 | 0 | 1,220 | 1,440 |
| From the other controllers | 3,850 | 3,520 | 1,450 | 1,880 |
| **The busiest controller, with clients** | **7,840** | **6,660** | **9,250** | **7,330** |
| The same when nearly idle | 2,570 | 1,730 | | |

Each cell is one second of one seed, and the last two columns were offered 400,000/s and 200,000/s. The scale divides the votes, so only their limit says what real brokers send. During the first second's producer checks,
the controllers' own traffic at 60 brokers was 6,870. The commit's p50 stayed at 18 to 19 ms, and its p99 fell from 38 ms to 24 to 30 ms.

**Wrong guess:** that heartbeats and polls were the idle traffic. Most of it was the write-ahead log's position, which every connection reported, so eight times per broker.

## Design

`ShardPacketBudget` divides 29,000 packets/s. Each share is fixed, so no kind displaces another, and no hop is added.

| Share | Packets/s | How it is kept |
|---|---|---|
| Replication and confirmations | 4,000 | While a round is in flight, a shard starts the next only 2 ms after it. A lone request waits for nothing, so on a faster network than that the rounds follow its round trip |
| Evidence reads | 5,000 | As before |
| Periodic messages | 20 per broker | They are never delayed, so failures are detected as soon as before. A node reports its position to each node, not on each connection |
| Votes, inquiries, producer checks, and their answers | The rest: 18,800 at 60 brokers and 16,000 at 200 | They share the packets of one paced sender per event loop, whose longest interval is now 50 ms instead of 20 ms |

Lookups, stock producers' requests and epoch lists are outside it. So are the periodic messages beyond 500 brokers, and those of more than about two loops per broker.

On real processes, `scripts/measure-controllers 3 12 40000 12 8` ran three times alternately on three busy cores, at 59604ff9 and d51c37d4. Of these changes, it exercises mainly the paced replication.

| | Before | After |
|---|---|---|
| The controllers' µs per commit | 33.7, 32.8, 29.2 | 33.8, 26.4, 26.5 |
| p50 in ms | 17.8, 7.3, 4.7 | 12.0, 5.2, 4.8 |
| p99 in ms | 94, 21, 22 | 94, 19, 11 |

## 200 brokers: missed

| Scale | Before | After | Limit |
|---|---|---|---|
| 100, as in the test | 150,000/s failed; 157,000 to 201,000/s committed of 400,000 | 150,000/s passes; 195,000 to 214,000/s committed of 400,000 | The leader's event loop, at 99% |
| 10 | not run | 250,000/s committed during a ramp, with at most 19,300 packets/s | The same |

No run had an election. The simulator charges a leader 30 µs per commit at scale 100 and 19 µs at scale 10. A real one takes 4 to 5 µs, with 40 synthetic brokers or fewer.
At scale 100, nearly every batch has one row, and its fixed cost is multiplied too. So the simulator cannot decide whether real controllers carry 400,000/s.
Two fifths of the controllers' instructions there scanned all 256 possible groups for each announcement, which now ends at the last group in use.
