# Evidence of a quorum

## Problem

Seed 2012347 of 6ce0455 reported `MISSING_REFUSAL`: a producer admitted transactions 11 s into a quorum loss.
Printing each announcement that a client received showed the cause. A controller announced its leadership of
term 2 just before it lost power at 21.5 s. Power losses and cuts blocked that connection until 34.6 s, when
the announcement arrived. The client dated it by its arrival. Nothing had closed the silent connection,
because a client pings only a connection that it uses.

Writing the test showed a second cause: evidence aged on the clock that stops during a pause of the process,
so a paused producer admitted transactions when it resumed.

Announcements were also the largest packet source of a controller that grows with the producer count:
2.5 per second and producer, each with its acknowledgement.

## Options

| Option | Assessment |
|---|---|
| Ping and close silent subscriptions | Bounds the delay at 4.5 s, which is still above the promise. Not built |
| The controller's clock in each announcement | Needs an offset and a drift bound per connection, and saves no packet. Not built |
| One controller announces for all | A fifth of the packets, but evidence gains a hop of age, and the delay is still unbounded. Not built |
| The client polls, and its commits replace polls | **Chosen** |

An announcement is dated by the last poll that was answered before it on its connection, and a commit by its first request.
Both are lower bounds on the client's own clock. A new leader still announces itself at once, so routing waits for no poll.

| Producer | Polls per controller and second | Packets that a controller receives, by arithmetic, for 6,000 |
|---|---|---|
| Before | 2.5 announcements | 15,000/s |
| Idle, up to 3,000 clients | 2 | |
| Idle, 6,000 clients | 1, because the controller asks for a longer interval | 12,000/s, and it sends 6,000 instead of 15,000 |
| Committing on every shard of that controller | 0.55 | 6,600/s, and it sends 3,300 |

The costs: a committing producer notices a metadata source that is behind up to 1.5 s later, and a producer needs
controllers that know `Poll`. Nodes and admin clients keep the periodic announcements. The first version made admin
clients poll too, which would have broken `verdict health` and HTTP resolutions during a rolling upgrade.

Since [the gateway](gateway.md), a producer polls its broker, and that broker polls the controllers. Each dates an answer by its own request.
