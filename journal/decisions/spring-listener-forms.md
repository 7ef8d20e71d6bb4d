# The Spring starter refuses listeners that it cannot make safe

## Problem

Release 0.3.0 listed eight Spring losses and three stalls, after about 45 fixes. All eight had one cause: the offset and the output were
committed by different threads or at different times. Each wrapper for one combination of ack mode, future and Spring version exposed another.

## Options

| Option | Result |
|---|---|
| More wrappers | 608 lines had not sufficed. Spring acknowledges a failed future before any handler runs. |
| Refuse in the listener call | Spring counts the exception as an attempt, and skips the record after ten. |
| Refuse before the first poll (chosen) | Two forms remain. It breaks applications with other forms, and tells them what to change. |

## Design

- `ListenerForms` reads the declared methods. `isAsyncReplies()` is false for `CompletionStage`, `Future` and `Object`.
- The check throws when the context starts, not when a container is created, because a later bean may still correct it. After the start, it
  throws at creation. `ConsumerStartingEvent` covers a container that was changed later. By then its handlers are fixed, so it can only stop.
- A transactional container's error handler runs after the rollback, in a new transaction (`RollbackHandler`). Before, it ran in the listener's
  transaction, which could be aborted or rollback-only, and needed interceptors and thread-local flags to tell these cases apart.
- `RollbackHandler` also begins the transaction of a processor with `commitRecovered`. Spring does not seek back if that transaction fails.
- Two more forms are refused, from reading Spring Kafka 3.3 and 4.2; neither loss was reproduced. For a batch, `DefaultErrorHandler` commits the
  offsets before a named record through the consumer and then rolls back their output, or repeats the listener within one transaction. A container
  with another system's transaction manager queues the offset before the synchronized Kafka transaction commits.
- A missing topic or permission stops the container even with a recoverer, which would otherwise receive all input.

## Cost

A record that names its own, missing output topic stops the container. In release 0.4.0, a listener of a refused form was left unchanged
without a transactional `VerdictProducerFactory`, [even if it used the injected `OutcomeProducer`](../bugs/spring/unsafe-listener-with-native-producer.md).

## Tests

`ListenerFormsTest`, `ListenerErrorHandlerTest`, `.ci/spring-application`, and the planted bug `spring-missing-topic-counts-as-attempt`.
