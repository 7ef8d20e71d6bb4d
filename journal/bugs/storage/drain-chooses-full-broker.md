# A drain or a rebalance chose a full broker

- **Found by:** a tester's lead, reproduced in the simulator.
- **Showed:** neither finished, although other brokers had space.
- **Cause:** the planner chose destinations by rack and replica count, and a full broker refuses every entry.
- **Fix:** it treats a broker that reports a full or stalled disk like one that is down. A move that has started still waits until its destination has space or is drained.
- **Cost:** a rebalance can end without loading a broker whose disk stalls just then, because heartbeats do not tell the two faults apart. Run it again.
- **Tests:** in `FullDiskTest`, `drainAvoidsAFullBroker` and `rebalanceAvoidsAFullBroker`.
