# A node that became slow after a peer's demotion kept its leaderships (partly open)

**Found by** the simulator: seeds 40041231, 40063019, 40099965, 40064447 and 40067781, which replay at e111bc6, and 41002950 and 41024036, which replay on release 0.2.0.
A new stock producer with a request timeout of 1 to 2 s did not commit within 20 s.

**Cause.** A slow successor is taken as evidence of overload, and keeps its leaderships for up to a minute. That also applied without any load.

**Fix.**

- An elected group whose log has grown by less than 8 KiB/s for a minute (`GroupLoad`) ignores its cooldown if the leader was fast after its start, or if its round trip exceeds 200 ms.
- An idle broker is held down only if its symptom began within 2 s of its peer's demotion. Under load that remains 6 s.

Dropping both rules for idle nodes was rejected: an overloaded leader can look idle because it appends little, and the tests of rotating leaderships have no traffic.
**Cost:** an idle group, such as the metadata log, can move more than twice a minute.

**Tests.** `ControllerLeadershipTest.idleShardLeavesEachSuccessorThatBecomesSlowLater` and `PartitionLeadershipTest.demotesIdleBrokerThatBecomesSlowSecondsAfterItsSlowPeer` failed first.
All seven seeds pass at their commits with the change applied, which may also have changed their course.

**Open.** A fault that begins together with a peer's demotion, or within the cooldown under load, still looks like overload
(`PartitionLeadershipTest.demotesBrokerThatBecomesSlowAsItsSlowPeerIsDemoted`, expected to fail). The node serves slowly meanwhile.

**Tried, and not kept:** an idle broker is held down only after two demotions in turn. That test then passes, but `movesPartitionWhoseBacklogGrowsOnEveryLeaderOnce` fails, since its partition moves twice.
In both tests the successor is slow from the moment at which it leads, and appends little. Only another move shows whether the slowness follows the partition, and under overload that move passes the backlog to the last healthy replica.

## A relapsing controller

A controller that was slow whenever it led got its group back every 30 s ([account](../../decisions/controller-leadership.md)). That delay now doubles, up to 4 minutes, each time it is slow within 30 s of its return.
`ControllerLeadershipTest.controllerThatIsSlowWheneverItLeadsWaitsLongerAfterEachRelapse` had nine elections in 150 s before, and has five.
