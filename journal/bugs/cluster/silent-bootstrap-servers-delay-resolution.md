# Silent bootstrap servers delay a new client's resolution

- **Found by:** an independent tester who checked histories against the promises.
- **Showed:** with 150 silent brokers in `bootstrap.servers`, a resolution took up to 14.6 s although the controllers were healthy.
- **Cause:** `Bootstrapper` tried one further address every 200 ms.
- **Fix:** once the first attempt is unanswered, each round tries a tenth of the list, so every server is tried within 2 s. A producer's `GatewayPool` already shortens its delay with each silent attempt.
- **Cost:** a client whose first server is silent opens more connections at once.
- **Test:** `SilentNodeResolutionTest.newClientFindsTheControllersAmongManySilentServers`.
