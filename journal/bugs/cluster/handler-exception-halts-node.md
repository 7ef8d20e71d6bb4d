# An exception in a handler of client input halted the node

A review of the known limitations found that any exception in a native handler halted the node. So did one in a task that a Kafka request
had posted to an event loop. No input that causes one is known.

`MessageDispatcher` and `KafkaLoop` now log such an exception and close the client's connection, without an error response, because the request
may have taken effect. A request that came through a gateway stays unanswered instead. `InvariantViolation`, storage errors and `Error` still
halt the node. So do exceptions in timers and in callbacks of the log, which serve many clients. A handler's partial changes to a leader's memory
are not undone. `NativeFuzzIT` fails on the new log line, so it still finds such defects.

Test: `HandlerFailureTest`.
