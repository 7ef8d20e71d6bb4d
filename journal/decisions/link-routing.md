# Routing around a failed link

## Problem

With one link between a broker and a shard's leader down for 45 s, 12 of 30 new native producers got
`UNKNOWN` and 13 of 30 stock transactions failed. Only resolutions and inquiries were forwarded by
other controllers. Producer checks, commits, quorum evidence and admin requests were not.

## Options

| Option | Why not, or why |
|---|---|
| Move the leadership | Two failed links to different controllers, or a single controller, leave no good leader. Any broker could move every shard. |
| Forward more message types | Each new message needs the same work. Announcements and pushes travel the other way, and their receivers need the true sender. |
| **Tunnel whole connections below the connection pool** | No protocol knows of it. A change of route looks like a closed connection, which every sender already handles. |

A link counts as failed only while the node answers through a relay and not directly, so a paused
node changes no route. It is used again after 10 s without a timeout, because each flap would
otherwise cost a detection.

## Results

On real processes all 60 transactions commit, whether the link leads to a shard's leader or to the
metadata leader. Detection took 1.0 s at most in one run with four affected event loops, which is the
sum of the ping interval (350 ms), its timeout (200 ms) and the confirmation (then 300 ms, now 200 ms).

## Wrong guesses

- **That a completed handshake shows a working link.** The first version passed in the simulator and
  changed nothing on real processes, whose injected partition lets handshakes through. So does a link
  that drops only large packets. Now only an answer to a ping counts.
- **That received bytes show a working link.** A controller's announcements keep arriving while the
  other direction is blocked. Controllers are therefore always pinged, and brokers only when silent.
  A broker's position reports had the same effect, and delayed one detection to 3.3 s; they do not count.

## False failures, and a silent relay

A link failed if a relay had answered and a new direct connection then did not within 200 ms. A saturated or just restarted node needs longer
for a handshake. With 23 nodes compiling on 8 cores, 31 links failed that way in one run, and each closed its connections twice.
Now five consecutive round trips through the relay must overtake the direct one. That count stretches with the delays of both ends: no link
failed in three such runs. A real failure takes 300 ms longer to bypass.

In seed 9212187 a relay was isolated during the 10 s for which a recovered link stays unused. Noticing that took up to 850 ms, which with
the heartbeat interval exceeded the broker timeout. A relay that could still send was never left, because the controller's announcements
counted as responses. A detour is now pinged every 100 ms, and while the direct link works, only a pong within 200 ms keeps it.

## Why `RequestForwarder` stays

Its planted bug survived every seed, because the simulated clients open tunnels. Clients of release 0.1 open none, and promise 2 holds for
them too. A scripted test without tunnels now catches the bug.

## Limits

A link that is slow or lossy, but answers most pings within 200 ms, is not bypassed. A starting node
asks its witnesses directly, so it needs direct links to a controller majority.
