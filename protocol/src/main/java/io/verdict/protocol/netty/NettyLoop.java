package io.verdict.protocol.netty;

import static io.verdict.protocol.InvariantViolation.check;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.FutureListener;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.LoopPacer;
import io.verdict.protocol.net.PacketCounts;
import io.verdict.protocol.security.Authenticator;
import io.verdict.protocol.security.Credentials;
import io.verdict.protocol.trace.Tracer;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An event loop on its own thread, which drives Netty's I/O and timers. */
public final class NettyLoop implements EventLoop {
  /** In the past, so that a timestamp of zero is never recent. */
  private static final long CLOCK_ORIGIN_NANOS = System.nanoTime() - TimeUnit.DAYS.toNanos(1);

  private static final long UNREAD_NANOS = -1;

  private static final int DECODE_BUFFER_BYTES = 256 << 10;

  /**
   * Further due one-time timers wait for the next iteration, so that a backlog of them delays
   * neither I/O nor the repeating timers, which enforce deadlines and send heartbeats.
   */
  private static final long MAX_TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  @SuppressWarnings("UnnecessaryLambda") // Compared by identity.
  private static final Runnable END_OF_BATCH = () -> {};

  final NettyNetwork network;
  final int loopIndex;
  final ManualIoEventLoop ioLoop;
  final FrameArena frames = new FrameArena();

  private final byte[] decodeBuffer = new byte[DECODE_BUFFER_BYTES];
  private final Thread thread;
  private final LoopPacer pacer;
  private final ActiveClock activeClock = new ActiveClock(getMonotonicNanos());
  private final Map<Class<?>, Object> sharedInstances = new HashMap<>();
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<OneTimeTimer> dueTimers = new ArrayDeque<>();
  private final Queue<Runnable> beforeFlushTasks = new ArrayDeque<>();
  private final Queue<Runnable> flushTasks = new ArrayDeque<>();
  private @Nullable DirectReadHandler ioHandler;
  private @Nullable SocketBuffer socketBuffer;
  private long recentNanos = UNREAD_NANOS;
  private int receivedMessageCount;
  private boolean stopRequested;

  // Each side sets its flag before it reads the other's, so no wake-up is lost.
  private volatile boolean needsUnpark;
  private volatile boolean hasUrgentTask;

  /** Once set, no task or handler runs and nothing more is flushed. */
  private volatile boolean stopped;

  NettyLoop(NettyNetwork network, int loopIndex, String threadName, LoopPacer pacer) {
    this.network = network;
    this.loopIndex = loopIndex;
    this.pacer = pacer;
    this.thread = new FastThreadLocalThread(this::runLoop, threadName);
    this.thread.setDaemon(true);
    IoHandlerFactory handlerFactory =
        executor -> {
          ioHandler =
              new DirectReadHandler(SocketTransport.createIoHandlerFactory().newHandler(executor));
          return ioHandler;
        };
    this.ioLoop =
        new ManualIoEventLoop(thread, handlerFactory) {
          @Override
          protected boolean canBlock() {
            return tasks.isEmpty() && dueTimers.isEmpty() && beforeFlushTasks.isEmpty();
          }
        };
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime() - CLOCK_ORIGIN_NANOS;
  }

  @Override
  public long getRecentNanos() {
    if (recentNanos == UNREAD_NANOS) {
      recentNanos = getMonotonicNanos();
    }
    return recentNanos;
  }

  @Override
  public long getActiveNanos() {
    return activeClock.getActiveNanos(getMonotonicNanos());
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis() + network.getWallClockOffsetMillis();
  }

  @Override
  public PacketCounts getPacketCounts() {
    return network.getPacketCounts();
  }

  @Override
  public void recordArrival() {
    pacer.recordArrival();
  }

  @Override
  public void recordRoundTrip(long durationNanos) {
    pacer.recordRoundTrip(durationNanos);
  }

  @Override
  public long getTickDelayNanos() {
    if (pacer.getTickNanos() == 0) {
      return 0;
    }
    Instant now = Instant.now().plusMillis(network.getWallClockOffsetMillis());
    return pacer.getTickDelayNanos(TimeUnit.SECONDS.toNanos(now.getEpochSecond()) + now.getNano());
  }

  @Override
  public long getLoadIntervalNanos() {
    return pacer.getLoadIntervalNanos();
  }

  @Override
  public <T> T getSharedInstance(Class<T> type, Supplier<T> createInstance) {
    checkThread();
    return type.cast(sharedInstances.computeIfAbsent(type, unused -> createInstance.get()));
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  /** Drops {@code task} if the loop has stopped. */
  @Override
  public void execute(Runnable task) {
    if (!stopped) {
      tasks.add(task);
      // A system call only if the loop is blocked waiting for I/O, not if it is running or pacing.
      ioLoop.wakeup();
    }
  }

  @Override
  public void executeUrgently(Runnable task) {
    execute(task);
    hasUrgentTask = true;
    if (needsUnpark) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return new OneTimeTimer(delayNanos, task);
  }

  @Override
  public Timer scheduleRepeating(long delayNanos, Runnable task) {
    Future<?> future =
        ioLoop.scheduleWithFixedDelay(() -> runGuarded(task), delayNanos, delayNanos, NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public void runBeforeFlush(Runnable task) {
    checkThread();
    beforeFlushTasks.add(task);
  }

  @Override
  public Connection connect(Address address, int groupId, ConnectionHandler handler) {
    Authenticator authenticator = getAuthenticator();
    return connect(
        address,
        groupId,
        handler,
        authenticator == null ? null : new Credentials(authenticator.getTls(), null));
  }

  Connection connect(
      Address address, int groupId, ConnectionHandler handler, @Nullable Credentials credentials) {
    checkThread();
    return NettyConnection.connect(this, address, groupId, handler, credentials);
  }

  /** Returns a view of this loop that opens its connections with {@code credentials}, if any. */
  public EventLoop withCredentials(@Nullable Credentials credentials) {
    return credentials == null ? this : new AuthenticatedLoop(this, credentials);
  }

  /** Returns null unless this is a loop of a node that authenticates its peers. */
  public @Nullable Authenticator getAuthenticator() {
    return network.getAuthenticator();
  }

  /**
   * Returns the principal of the certificate that the peer of {@code channel} presented, or null.
   */
  public @Nullable String findCertificatePrincipal(Channel channel) {
    Authenticator authenticator = getAuthenticator();
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return authenticator == null || tls == null
        ? null
        : authenticator.findCertificatePrincipal(tls.engine().getSession());
  }

  /** Flushes {@code channel} at the end of this iteration. Repeated calls are cheap. */
  public void scheduleFlush(Channel channel) {
    addFlushTask(channel::flush);
  }

  /** Stops this loop and passes {@code failure} to the network's fatal-error handler. */
  public void reportFatalError(Throwable failure) {
    if (!stopped) {
      stopped = true;
      network.reportFatalError(failure);
    }
  }

  /**
   * Runs {@code listener} on another thread once this loop has stopped. Returns an action that
   * removes it.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Both methods return their receiver.
  public Runnable addStopListener(Runnable listener) {
    FutureListener<Object> adapter = unused -> listener.run();
    ioLoop.terminationFuture().addListener(adapter);
    return () -> ioLoop.terminationFuture().removeListener(adapter);
  }

  public boolean isCurrentThread() {
    return Thread.currentThread() == thread;
  }

  void checkThread() {
    check(isCurrentThread(), "Called from outside the thread of event loop %d", loopIndex);
  }

  void addFlushTask(Runnable task) {
    checkThread();
    flushTasks.add(task);
  }

  /** Returns an array of at least {@code byteCount} bytes, valid until the next call. */
  byte[] getDecodeBuffer(int byteCount) {
    return byteCount <= decodeBuffer.length ? decodeBuffer : new byte[byteCount];
  }

  void setSocketReader(Socket socket, DirectReadHandler.SocketReader reader) {
    requireNonNull(ioHandler).setReader(socket, reader);
  }

  /** Requires the epoll transport. */
  SocketBuffer getSocketBuffer() {
    if (socketBuffer == null) {
      socketBuffer = new SocketBuffer();
    }
    return socketBuffer;
  }

  /** Returns the active time, and renews {@link #getRecentNanos}. */
  long recordSocketRead() {
    recentNanos = getMonotonicNanos();
    return activeClock.getActiveNanos(recentNanos);
  }

  void countReceivedMessage() {
    receivedMessageCount++;
  }

  boolean isStopped() {
    return stopped;
  }

  /** Runs application code from a Netty callback, where an exception would only be logged. */
  void runGuarded(Runnable task) {
    if (!stopped) {
      try {
        recentNanos = UNREAD_NANOS;
        task.run();
      } catch (Throwable failure) {
        reportFatalError(failure);
      }
    }
  }

  void start() {
    thread.start();
  }

  void requestStop() {
    execute(() -> stopRequested = true);
  }

  void waitUntilStopped() {
    ioLoop.terminationFuture().awaitUninterruptibly();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // isTerminated reports the completion.
  private void runLoop() {
    try {
      while (!stopRequested && !stopped) {
        runIteration();
      }
    } catch (Throwable failure) {
      reportFatalError(failure);
    }
    stopped = true;
    tasks.clear();
    ioLoop.shutdownGracefully(0, 0, NANOSECONDS);
    while (!ioLoop.isTerminated()) {
      ioLoop.runNow();
    }
  }

  private void runIteration() {
    long startNanos = getMonotonicNanos();
    activeClock.recordTick(startNanos);
    receivedMessageCount = 0;
    recentNanos = UNREAD_NANOS;
    int ioEventCount = ioLoop.run(ActiveClock.TICK_INTERVAL_NANOS);
    runDueTimers();
    int taskCount = runTasksAndFlush();

    // Messages are counted too because pacing merges them into fewer I/O events.
    long endNanos = getMonotonicNanos();
    pacer.recordEvents(Math.max(ioEventCount, receivedMessageCount) + taskCount, endNanos);
    long waitNanos = pacer.getWaitNanos(endNanos - startNanos);
    Tracer.recordPacing(waitNanos > 0 ? waitForNextIteration(endNanos, waitNanos) : 0);
  }

  /** Parks outside epoll, so that no I/O wakes this thread. Returns the duration of the wait. */
  private long waitForNextIteration(long startNanos, long waitNanos) {
    boolean runsUrgentTasks = waitNanos > LoopPacer.MAX_URGENT_DELAY_NANOS;
    long elapsedNanos = 0;
    while (elapsedNanos < waitNanos) {
      needsUnpark = runsUrgentTasks;
      if (!(runsUrgentTasks && hasUrgentTask)) {
        LockSupport.parkNanos(waitNanos - elapsedNanos);
      }
      needsUnpark = false;
      elapsedNanos = getMonotonicNanos() - startNanos;
      if (elapsedNanos >= waitNanos) {
        pacer.recordWakeUpDelay(elapsedNanos - waitNanos);
      } else if (runsUrgentTasks && hasUrgentTask) {
        Tracer.recordPacing(0);
        pacer.recordEvents(runTasksAndFlush(), startNanos + elapsedNanos);
        elapsedNanos = getMonotonicNanos() - startNanos;
      }
    }
    return elapsedNanos;
  }

  /** Returns the number of submitted tasks that ran. */
  private int runTasksAndFlush() {
    hasUrgentTask = false;
    recentNanos = UNREAD_NANOS;
    int taskCount = runSubmittedTasks();
    runAllTasks(beforeFlushTasks);
    runAllTasks(flushTasks);
    frames.clearFrames();
    return taskCount;
  }

  private void runDueTimers() {
    if (dueTimers.isEmpty()) {
      return;
    }
    recentNanos = getMonotonicNanos();
    long deadlineNanos = recentNanos + MAX_TIMER_NANOS;
    while (!dueTimers.isEmpty() && !stopped && recentNanos < deadlineNanos) {
      dueTimers.remove().runUnlessCancelled();
      recentNanos = getMonotonicNanos();
    }
  }

  /** Leaves the tasks that are submitted meanwhile to the next iteration, so I/O never starves. */
  private int runSubmittedTasks() {
    int taskCount = 0;
    if (!tasks.isEmpty()) {
      tasks.add(END_OF_BATCH);
      for (Runnable task = tasks.remove();
          task != END_OF_BATCH && !stopped;
          task = tasks.remove()) {
        task.run();
        taskCount++;
      }
    }
    return taskCount;
  }

  private void runAllTasks(Queue<Runnable> queue) {
    while (!queue.isEmpty() && !stopped) {
      queue.remove().run();
    }
  }

  /** Netty only moves it to {@link #dueTimers}, where it can still be cancelled. */
  private final class OneTimeTimer implements Timer {
    private final Runnable task;
    private final Future<?> future;
    private boolean isCancelled;

    OneTimeTimer(long delayNanos, Runnable task) {
      this.task = task;
      future = ioLoop.schedule(() -> dueTimers.add(this), delayNanos, NANOSECONDS);
    }

    @Override
    public void cancel() {
      isCancelled = true;
      future.cancel(false);
    }

    void runUnlessCancelled() {
      if (!isCancelled) {
        task.run();
      }
    }
  }
}
