# A burst's transactions are aborted although their producer runs (fixed for bursts of callbacks)

- **Found by:** a history check on a saturated machine. Of a burst of 120,000 native transactions, 678 were `ABORTED` as `PRODUCER_LOST`. That run's evidence is gone, so the cause below is possible for it, but not proven.
- **Shows:** a producer flushes 500 transactions at once, and commits each from its flush's callback. On real nodes, callbacks of 8 ms each caused 364, 459 and 0 such aborts in three runs. Callbacks of 0 and 1 ms caused none.
- **Cause:** the producer's event loop sends the pings, and sends none while it processes a backlog of responses or lacks CPU. After 2 s without a write or a ping, the leader aborts.
  The first ping follows a write by up to about 1 s, so in the simulator a pause of 1.3 s can suffice. Pauses of 1 s aborted nothing.
- **Promises:** none forbids it. [Promise 6](../../../docs/guarantees.md#6-no-hanging-transaction) requires the abort after 2 s of silence, the answer is final, and no record is delivered. Only availability suffers.
- **Other causes examined:** in the simulator, starved controllers caused no such abort, nor did pauses or scheduling delays of up to 3 s on all brokers without the partition.
  Brokers whose loop iterations last seconds did. The simulator counts all of such an iteration as active time, and a real node at most 100 ms, so that is no evidence for real nodes.
- **Fix:** an event loop handles its producers' responses for at most 100 ms per iteration, and postpones the others in order (`ResponseScheduler`). Timers and pings run in between.
  Postponing whole responses, rather than the completions of futures, keeps every call under its deadline and its limit of transactions in flight.
- **Cost:** one reading of the clock per response.
- **Open:** one callback of over 1 s, or a process without CPU, still sends no ping. A longer silence timeout breaks promise 6. Pings from another thread would keep the transactions of a blocked loop open until their timeout, and a starved process would not send them either.
- **Tests:** `BlockingProducerTest.pingsDuringABurstOfSlowCallbacks`. `ProducerLivenessTest.commitsABurstWhoseResponsesOccupyTheProducersEventLoopForThreeSeconds` is still expected to fail:
  the simulator charges a burst's cost before it handles the first response, which is one stall of 3 s.
