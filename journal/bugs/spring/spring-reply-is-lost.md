# A `@SendTo` reply was lost

- **Found by:** an independent test of the listener forms that the starter accepts. Without a container transaction, Spring committed 12 of 12 offsets and wrote no reply.
  With one, it committed the offset without a reply or a dead letter if the reply's `send` threw, such as in its serializer.
- **Cause:** Spring sends the reply after the method has returned, and ignores its failure. The check of listener forms treated a synchronous method as enough.
- **Options:** refusing replies only without a container transaction was the first fix, and missed the second case. Failing the transaction whenever the producer's `send` throws misses exceptions from before that call, such as for an invalid partition.
- **Fix:** the starter refuses every method with a return value, which also replaces its list of asynchronous return types.
- **Test:** `ListenerFormsTest.refusesAnUnsafeFormAtStartup`. `acceptsASynchronousReply` accepted this form, and now has a `void` method.
