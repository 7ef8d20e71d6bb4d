lost records

# A Spring container that is no bean skips records during an outage

- **Promise:** the starter skips no record because of Verdict or the network.
- **Trigger:** the application constructs a transactional container, and does not call `installHandler`. The controllers lose their quorum.
- **Expected:** every order is charged, if necessary after a restart of the container.
- **Observed:** the orders that arrive during the outage are skipped.
