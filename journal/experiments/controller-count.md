# Changing the number of controllers

The manual described only the replacement of a controller. The leaders derive their voters from `controllers`, so growth needed no new code, but it had no tested procedure.
Both runs had three controllers and three brokers as processes on two cores of a busy machine, so they say nothing about latency.

## From three to five

The new controllers start first, then the brokers restart with the new list, and the old controllers restart last. A broker that lacks a leader in its list
[cannot commit](../bugs/cluster/health-ignores-stale-controller-list.md), which is the reason for that order. Each group added both voters, one at a time, once two of the three old controllers had the new list and one of those led it.

| Run | Load | Result |
|---|---|---|
| 1 | One serial HTTP caller, with the nodes at idle CPU priority | Some calls ended as `UNKNOWN` while the nodes lacked CPU. After the growth, controllers 1 and 2 were killed. The other three committed, and found all 1,289 committed keys. |
| 2 | `verdict bench` at 100 checkouts/s, through the growth and the same two kills | All 16,993 checkouts committed, with no refusal or `UNKNOWN`. The history check passed. `bench` itself reported a failure, as it does for every restart that it did not cause. |

## From five to three

The three remaining controllers restart with the short list, then the other two stop, and then the brokers restart. In run 1, the cluster then survived the kill of one more controller,
found all 2,160 committed keys, and passed `verdict audit`.

**A wrong first runbook.** It waited for each restarted controller's `/ready`, which had worked in run 1 by chance. In run 2, that controller stayed unready for minutes, because
controllers that it no longer listed led three logs. The runbook now waits for the log line instead.

A separate run of that procedure showed that commits stall while the third controller restarts, there for 4.7 s. [That is an open bug](../bugs/cluster/shorter-list-hides-leaders.md). No automated test covers the growth.

Stopping the two controllers first was not tried: three of five voters would remain, so each of the three restarts would lose the quorum.
