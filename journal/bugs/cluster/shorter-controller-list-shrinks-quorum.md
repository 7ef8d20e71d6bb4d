# One controller's shorter list shrank a shard's quorum

**Found by** an independent tester of the operator's tools. One of five controllers restarted with a list of three. When it led a shard again, it removed two voters, and `health` passed. The loss of two disks then stopped the shard.

**Cause.** A leader took its group's target voters from its own file.

**Fix.** An elected leader changes the set of nodes only once a majority of the current voters has reported the same controller ids (`ControllerAgreement`). It asks with `GetDescription`, which every release answers. It still replaces a voter's lost directory meanwhile. `health` fails with `CONTROLLERS_DIFFER`.

**Rejected.** Removing a voter only in exchange for a new one. A new leader cannot tell whether the addition has happened, and a deliberate reduction would be impossible.

**Cost.** One round trip per connection before the first change.

**Tests.** `ControllerListTest`, `ClusterSurveyTest.reportsNodesWithDifferentControllers`.
