# The differential test compared a group of another scenario

- **Found by:** a loaded CI run.
- **Showed:** at `classic-group.scenario:28`, Kafka listed a group that Verdict lacked, in versions 1 to 3.
- **Cause:** a race in the test. `group-offsets.scenario` commits an offset with an empty group id, which only Kafka accepts (the difference *identifiers*). That id has no run's prefix, so every later `ListGroups` compared it. The runs of versions 0 to 3 wait for two initial rebalances, and list last.
- **Fix:** the scenarios that list groups finish before the others start. No request, comparison or limit changed.
- **Test:** with a delay of 20 s before that line, `KafkaDifferentialIT` failed with the same message before the change, and passes after it.
