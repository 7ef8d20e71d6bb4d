# A new admin client that reached only brokers timed out

- **Found by:** a lead of an independent tester, reproduced in the simulator and with a packet filter.
- **Showed:** with its links to the controllers blocked, a new `VerdictAdmin` or command got no answer, although producers committed. With one controller, one failed link sufficed.
- **Cause:** a client tunnels to a controller through another controller or a broker, and it learns the brokers only from a controller.
- **Fix:** until it has metadata, it also connects to the bootstrap server that answered, which can then carry the tunnels.
- **Cost:** one more connection, if the metadata has not arrived at the first periodic check.
- **Test:** `LinkRoutingTest.newAdminClientThatReachesOnlyBrokersResolvesAKey`.
