package io.verdict.bench.load;

import static io.verdict.testkit.history.Event.Result.COMMITTED;

import io.verdict.bench.driver.Driver.Reply;
import io.verdict.bench.driver.Driver.Transaction;
import io.verdict.bench.workload.Workload;
import io.verdict.protocol.trace.Tracer;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Begin;
import io.verdict.testkit.history.Event.Call;
import io.verdict.testkit.history.Event.CommitCall;
import io.verdict.testkit.history.Event.Flush;
import io.verdict.testkit.history.Event.Intent;
import io.verdict.testkit.history.Event.Result;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * One application instance's handling of a checkout. Like a correct application, it retries only
 * what cannot commit twice, and ends only with a final outcome.
 */
final class CheckoutRequest {
  private static final long MAX_LOOKUP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** What the requests of one checkout share; a customer's retry or a hedge is another request. */
  static final class Checkout {
    final long id;
    final long arrivalNanos;
    final Intent intent;
    private int attemptCount;
    private int requestCount;
    private boolean isCommitted;

    Checkout(long id, long arrivalNanos, Intent intent) {
      this.id = id;
      this.arrivalNanos = arrivalNanos;
      this.intent = intent;
    }
  }

  private final LoadContext context;
  private final Workload.Checkouts settings;
  private final Checkout checkout;
  private final HedgeScheduler hedges;
  private final Runnable completionHandler;
  private final String orderId;
  private final Api api;

  private ProducerSlot slot;
  private int attempt;
  private int recordCount;
  private long backoffNanos;
  private boolean isCommitPending;

  /** Whether a hedge has taken over the retries. */
  private boolean isSuperseded;

  /** The key handle of an earlier attempt that may still commit. */
  private @Nullable Handle unresolvedKeyHandle;

  CheckoutRequest(
      LoadContext context,
      HedgeScheduler hedges,
      Checkout checkout,
      ProducerSlot slot,
      Runnable completionHandler) {
    this.hedges = hedges;
    this.context = context;
    this.checkout = checkout;
    this.slot = slot;
    this.completionHandler = completionHandler;
    settings = context.workload.checkouts();
    orderId = context.payloads.createOrderId(checkout.id);
    backoffNanos = settings.retryBackoff().toNanos();
    api = selectApi();
    checkout.requestCount++;
    context.counters.pendingRequests.increment();
  }

  private Api selectApi() {
    if (!settings.isKeyed()) {
      return context.driver.isKafkaProducer() ? Api.KAFKA : Api.TRANSACTION;
    }
    boolean isOneCall =
        checkout.intent == Intent.COMMIT
            && settings.flushCount() == 0
            && settings.thinkTime().isZero();
    Api oneCallApi =
        context.workload.producers().httpServers().isEmpty() ? Api.COMMIT_RECORDS : Api.HTTP;
    return isOneCall ? oneCallApi : Api.KEYED_TRANSACTION;
  }

  boolean isExpired() {
    return context.getNanos() - checkout.arrivalNanos >= settings.retryTimeout().toNanos();
  }

  void startAttempt(ProducerSlot.Instance instance) {
    attempt = checkout.attemptCount++;
    var records = context.payloads.createRecords(checkout.id, attempt, orderId);
    recordCount = records.size();
    long beginNanos = context.getNanos();
    int timeoutMillis = (int) settings.transactionTimeout().toMillis();
    context.recordEvent(
        new Begin(
            beginNanos, checkout.id, attempt, instance.number(), api, recordCount, timeoutMillis));
    if (api.isOneCall()) {
      callCommit(beginNanos, () -> instance.producer().commitRecords(orderId, records));
      return;
    }
    Transaction transaction = instance.producer().beginTransaction(api.isKeyed() ? orderId : null);
    if (transaction == null) {
      Reply refusal = new Reply(Result.REFUSED, null, "");
      recordAnswer(Call.BEGIN, beginNanos, context.getNanos(), refusal);
      finishAttempt(refusal);
    } else {
      // A transaction that will not commit is flushed, so that it reaches the partitions.
      int minFlushCount = checkout.intent == Intent.COMMIT ? 0 : 1;
      int flushCount = Math.min(recordCount, Math.max(minFlushCount, settings.flushCount()));
      sendRecords(transaction, records, 0, flushCount);
    }
  }

  /** Sends the records from {@code firstIndex} on, in {@code flushCount} flushed groups. */
  private void sendRecords(
      Transaction transaction,
      List<ProducerRecord<byte[], byte[]>> records,
      int firstIndex,
      int flushCount) {
    int endIndex = firstIndex + (recordCount - firstIndex) / Math.max(1, flushCount);
    records.subList(firstIndex, endIndex).forEach(transaction::sendRecord);
    if (flushCount > 0) {
      context.recordEvent(new Flush(context.getNanos(), checkout.id, attempt, endIndex));
      context.handleCompletion(
          transaction.flushRecords(),
          (result, failure) -> {
            if (failure == null) {
              sendRecords(transaction, records, endIndex, flushCount - 1);
            } else {
              callAbort(transaction);
            }
          });
    } else if (settings.thinkTime().isZero()) {
      endTransaction(transaction);
    } else {
      context.scheduleTask(settings.thinkTime().toNanos(), () -> endTransaction(transaction));
    }
  }

  private void endTransaction(Transaction transaction) {
    switch (checkout.intent) {
      case COMMIT -> callCommit(context.getNanos(), transaction::commitTransaction);
      case ABORT -> callAbort(transaction);
      case ABANDON -> {
        slot.finishAttempt();
        finishRequest();
      }
    }
  }

  private void callCommit(long startNanos, Supplier<CompletableFuture<Reply>> commit) {
    context.recordEvent(new CommitCall(startNanos, checkout.id, attempt));
    isCommitPending = true;
    makeCall(Call.COMMIT, startNanos, commit, this::finishAttempt);
    if (isCommitPending && hedges.isEnabled()) {
      hedges.watchCall(this, attempt);
    }
  }

  /** Starts a request at another producer, if {@code watchedAttempt} is still unanswered. */
  void hedgeCall(int watchedAttempt) {
    if (isCommitPending && attempt == watchedAttempt && !checkout.isCommitted && !isExpired()) {
      isSuperseded = true;
      context.counters.countReason("COMMIT HEDGED");
      ProducerSlot otherSlot = hedges.drawOtherSlot(slot);
      otherSlot.submitRequest(new CheckoutRequest(context, hedges, checkout, otherSlot, () -> {}));
    }
  }

  private void callAbort(Transaction transaction) {
    makeCall(Call.ABORT, context.getNanos(), transaction::abortTransaction, this::finishAttempt);
  }

  private void finishAttempt(Reply reply) {
    isCommitPending = false;
    slot.finishAttempt();
    Handle handle = reply.handle();
    if (reply.result() == Result.UNKNOWN && api.isOneCall()) {
      unresolvedKeyHandle = handle == null ? unresolvedKeyHandle : handle;
      retryCheckout();
    } else if (reply.result() != Result.UNKNOWN || handle == null) {
      handleOutcome(reply);
    } else {
      resolveHandle(Call.RESOLVE, handle);
    }
  }

  private void handleOutcome(Reply reply) {
    switch (reply.result()) {
      case COMMITTED, KEY_COMMITTED, DUPLICATE_KEY -> {
        if (!checkout.isCommitted) {
          checkout.isCommitted = true;
          context.counters.committedCheckouts.increment();
          context.counters.committedRecords.add(recordCount);
        }
        finishWithLookup(reply);
      }
      case ABORTED, REFUSED -> {
        if (checkout.intent == Intent.COMMIT) {
          retryCheckout();
        } else {
          finishWithLookup(reply);
        }
      }
      case KEY_CLOSED -> finishWithLookup(reply);
      // Without a handle the outcome cannot be learned, and a retry could commit twice.
      case UNKNOWN, OPEN, ERROR -> finishRequest();
    }
  }

  private void retryCheckout() {
    if (hedges.isEnabled() && checkout.isCommitted) {
      finishRequest();
    } else if (isExpired()) {
      endRetries();
    } else if (isSuperseded) {
      // Closing the key before the timeout would abort the hedge.
      context.scheduleTask(settings.maxRetryBackoff().toNanos(), this::retryCheckout);
    } else {
      slot = hedges.isEnabled() ? hedges.drawOtherSlot(slot) : slot;
      slot.scheduleRetry(this, drawBackoffNanos());
    }
  }

  /** Stops retrying, and closes the key if an attempt may still commit it. */
  void endRetries() {
    if (unresolvedKeyHandle == null) {
      finishRequest();
    } else {
      resolveHandle(Call.RESOLVE_KEY, unresolvedKeyHandle);
    }
  }

  private void resolveHandle(Call call, Handle handle) {
    makeCall(
        call,
        context.getNanos(),
        () -> context.driver.queryHandle(call, handle),
        reply -> {
          if (reply.result() == Result.ERROR) {
            context.scheduleTask(drawBackoffNanos(), () -> resolveHandle(call, handle));
          } else {
            handleOutcome(reply);
          }
        });
  }

  /** Sometimes asks for a final outcome again, later and through another client. */
  private void finishWithLookup(Reply reply) {
    Handle handle = reply.handle();
    if (handle == null || !context.drawEvent(context.lookupFraction)) {
      finishRequest();
      return;
    }
    // Any other handle of a keyed request is a key handle, or belongs to another attempt.
    boolean isOwnHandle =
        !api.isKeyed() || reply.result() == Result.COMMITTED || reply.result() == Result.ABORTED;
    boolean isKeyLookup = api.isKeyed() && (!isOwnHandle || context.random.nextBoolean());
    Call handleCall = context.random.nextBoolean() ? Call.STATUS : Call.RESOLVE;
    context.counters.pendingRequests.increment();
    context.scheduleTask(
        context.random.nextLong(MAX_LOOKUP_DELAY_NANOS),
        () ->
            makeCall(
                isKeyLookup ? Call.LOOKUP_KEY : handleCall,
                context.getNanos(),
                () ->
                    isKeyLookup
                        ? context.driver.lookupKey(orderId)
                        : context.driver.queryHandle(handleCall, handle),
                lookupReply -> context.counters.pendingRequests.decrement()));
    finishRequest();
  }

  private void finishRequest() {
    if (--checkout.requestCount == 0 && !checkout.isCommitted && checkout.intent == Intent.COMMIT) {
      context.counters.failedCheckouts.increment();
    }
    completionHandler.run();
    context.counters.pendingRequests.decrement();
  }

  private long drawBackoffNanos() {
    long delayNanos = context.random.nextLong(backoffNanos / 2, backoffNanos);
    backoffNanos = Math.min(2 * backoffNanos, settings.maxRetryBackoff().toNanos());
    return delayNanos;
  }

  private void makeCall(
      Call call,
      long startNanos,
      Supplier<CompletableFuture<Reply>> action,
      Consumer<Reply> handler) {
    // A call that ends on another thread has returned before this loop, which may lag, handles it.
    AtomicLong returnNanos = new AtomicLong();
    context.handleCompletion(
        action.get().whenComplete((result, failure) -> returnNanos.set(context.getNanos())),
        (result, failure) -> {
          Reply reply =
              failure == null
                  ? Objects.requireNonNull(result)
                  : new Reply(Result.ERROR, null, failure.getClass().getSimpleName());
          recordAnswer(call, startNanos, returnNanos.get(), reply);
          handler.accept(reply);
        });
  }

  private void recordAnswer(Call call, long startNanos, long returnNanos, Reply reply) {
    context.recordEvent(
        new Answer(
            returnNanos,
            checkout.id,
            attempt,
            call,
            startNanos,
            reply.result(),
            reply.retried(),
            reply.winnerDigest(),
            reply.positionDigest()));
    if (call == Call.COMMIT
        && reply.result() == Result.COMMITTED
        && reply.handle() instanceof TransactionHandle handle) {
      Tracer.recordAnswer(handle.transactionId(), checkout.id);
    }
    if (call == Call.COMMIT && reply.result() != Result.REFUSED) {
      context.counters.commitMicros.recordValue(
          TimeUnit.NANOSECONDS.toMicros(returnNanos - startNanos));
    }
    if (call != Call.COMMIT || reply.result() != Result.COMMITTED) {
      context.counters.countReason((call + " " + reply.result() + " " + reply.reason()).strip());
    }
  }
}
