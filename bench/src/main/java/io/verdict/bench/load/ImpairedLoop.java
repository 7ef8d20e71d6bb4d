package io.verdict.bench.load;

import io.verdict.bench.fault.LoadImpairment;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.ForwardingLoop;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.net.Versions;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Function;

/** One producer's view of a shared loop, which can delay, pause or isolate it alone. */
final class ImpairedLoop extends ForwardingLoop<EventLoop> {
  private record Output(long dueNanos, Runnable action) {}

  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final Queue<Output> delayedOutputs = new ArrayDeque<>();
  private final Queue<Runnable> heldInputs = new ArrayDeque<>();
  private int pauseCount;
  private int isolationCount;
  private long isolationStartNanos;
  private long sendDelayNanos;

  ImpairedLoop(EventLoop loop) {
    super(loop);
  }

  /** May be called from any thread; {@code originNanos} is the run's start, as a nanoTime. */
  void scheduleImpairment(LoadImpairment impairment, long originNanos) {
    loop.execute(
        () -> {
          long runNanos = System.nanoTime() - originNanos;
          loop.schedule(
              Math.max(0, impairment.startNanos() - runNanos),
              () -> applyImpairment(impairment, 1));
          loop.schedule(
              Math.max(0, impairment.endNanos() - runNanos), () -> applyImpairment(impairment, -1));
        });
  }

  @Override
  public Connection connect(Address address, int groupId, ConnectionHandler handler) {
    return new ImpairedConnection(address, groupId, handler);
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> runOrDefer(task));
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return new ImpairedTimer(task, action -> loop.schedule(delayNanos, action));
  }

  @Override
  public Timer scheduleRepeating(long delayNanos, Runnable task) {
    return new ImpairedTimer(task, action -> loop.scheduleRepeating(delayNanos, action));
  }

  @Override
  public ResettableTimer createTimer(Runnable task) {
    return new ImpairedResettableTimer(task);
  }

  @Override
  public void runBeforeFlush(Runnable task) {
    loop.runBeforeFlush(() -> runOrDefer(task));
  }

  private void applyImpairment(LoadImpairment impairment, int sign) {
    if (impairment.delayNanos() == LoadImpairment.PAUSED) {
      pauseCount += sign;
    } else if (impairment.delayNanos() == LoadImpairment.ISOLATED) {
      isolationStartNanos = isolationCount == 0 ? loop.getMonotonicNanos() : isolationStartNanos;
      isolationCount += sign;
      releaseOutputs();
    } else {
      sendDelayNanos += sign * impairment.delayNanos();
    }
    while (isolationCount == 0 && !heldInputs.isEmpty()) {
      runOrDefer(heldInputs.remove());
    }
    while (pauseCount == 0 && !deferredTasks.isEmpty()) {
      deferredTasks.remove().run();
    }
  }

  private void runOrDefer(Runnable task) {
    if (pauseCount > 0) {
      deferredTasks.add(task);
    } else {
      task.run();
    }
  }

  private void receiveInput(Runnable task) {
    if (isolationCount > 0) {
      heldInputs.add(task);
    } else {
      runOrDefer(task);
    }
  }

  private boolean isDelaying() {
    return isolationCount > 0 || sendDelayNanos > 0 || !delayedOutputs.isEmpty();
  }

  /** Keeps the order of the outputs when the delay falls. */
  private void delayOutput(Runnable action) {
    delayedOutputs.add(new Output(loop.getMonotonicNanos() + sendDelayNanos, action));
    if (delayedOutputs.size() == 1) {
      loop.schedule(sendDelayNanos, this::releaseOutputs);
    }
  }

  private void releaseOutputs() {
    if (isolationCount > 0) {
      return;
    }
    long nowNanos = loop.getMonotonicNanos();
    while (!delayedOutputs.isEmpty() && delayedOutputs.element().dueNanos() <= nowNanos) {
      delayedOutputs.remove().action().run();
    }
    if (!delayedOutputs.isEmpty()) {
      loop.schedule(delayedOutputs.element().dueNanos() - nowNanos, this::releaseOutputs);
    }
  }

  /** Can be cancelled until the end of the pause in which it was due. */
  private final class ImpairedResettableTimer implements ResettableTimer {
    private final ResettableTimer timer;
    private boolean isCancelled;

    ImpairedResettableTimer(Runnable task) {
      timer =
          loop.createTimer(
              () ->
                  runOrDefer(
                      () -> {
                        if (!isCancelled) {
                          task.run();
                        }
                      }));
    }

    @Override
    public long getDueNanos() {
      return timer.getDueNanos();
    }

    @Override
    public void setDueNanos(long timeNanos) {
      timer.setDueNanos(timeNanos);
    }

    @Override
    public void cancel() {
      isCancelled = true;
      timer.cancel();
    }
  }

  /** Runs once however often it was due in a pause, and can be cancelled until then. */
  private final class ImpairedTimer implements Timer {
    private final Runnable task;
    private final Timer timer;
    private boolean isDue;

    ImpairedTimer(Runnable task, Function<Runnable, Timer> scheduler) {
      this.task = task;
      timer =
          scheduler.apply(
              () -> {
                isDue = true;
                runOrDefer(this::runIfDue);
              });
    }

    @Override
    public void cancel() {
      isDue = false;
      timer.cancel();
    }

    private void runIfDue() {
      if (isDue) {
        isDue = false;
        task.run();
      }
    }
  }

  private final class ImpairedConnection implements Connection, ConnectionHandler {
    private final ConnectionHandler handler;
    private final Connection connection;

    ImpairedConnection(Address address, int groupId, ConnectionHandler handler) {
      this.handler = handler;
      connection = loop.connect(address, groupId, this);
    }

    @Override
    public void send(Message message) {
      if (isDelaying()) {
        // The caller may reuse the message's arrays.
        byte[] bytes = MessageCodec.INSTANCE.encode(message, Versions.LATEST);
        delayOutput(() -> connection.send(MessageCodec.INSTANCE.decode(bytes)));
      } else {
        connection.send(message);
      }
    }

    @Override
    public boolean isOpen() {
      return connection.isOpen();
    }

    @Override
    public boolean isWritable() {
      return connection.isWritable();
    }

    @Override
    public Peer getPeer() {
      return connection.getPeer();
    }

    @Override
    public long getLastReceiveNanos() {
      return Math.min(
          connection.getLastReceiveNanos(),
          isolationCount > 0 ? isolationStartNanos : Long.MAX_VALUE);
    }

    /** Loses the delayed messages, as a connection may lose any suffix. */
    @Override
    public void close() {
      connection.close();
    }

    @Override
    public void onOpen(Connection source) {
      receiveInput(() -> runIfOpen(() -> handler.onOpen(this)));
    }

    @Override
    public void onMessage(Connection source, Message message) {
      receiveInput(() -> runIfOpen(() -> handler.onMessage(this, message)));
    }

    @Override
    public void onClose(Connection source, CloseReason reason, String detail) {
      receiveInput(() -> handler.onClose(this, reason, detail));
    }

    private void runIfOpen(Runnable task) {
      if (isOpen()) {
        task.run();
      }
    }
  }
}
