package io.verdict.protocol.netty;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.verdict.protocol.net.EventLoop;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The sockets that an event loop reads only at its ticks, because their writes would wait for the
 * tick anyway. They are in a second epoll set, on which the loop never blocks. When the ticks end,
 * all of them return to the first set. See journal/decisions/write-ticks.md.
 */
final class DeferredInput {
  /** A socket of the loop's first epoll set. */
  interface Source {
    FileDescriptor fd();

    /** Adds the socket's input to the events of the first epoll set, or removes it from them. */
    void setInputMasked(boolean isMasked);

    void handleInput(IoEvent event);
  }

  private static final class NonBlockingContext implements IoHandlerContext {
    static final IoHandlerContext INSTANCE = new NonBlockingContext();

    @Override
    public boolean canBlock() {
      return false;
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
      return 0;
    }

    @Override
    public long deadlineNanos() {
      return -1;
    }
  }

  private record SourceHandle(Source source) implements EpollIoHandle {
    @Override
    public FileDescriptor fd() {
      return source.fd();
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      source.handleInput(event);
    }

    @Override
    public void close() {}
  }

  private final EventLoop loop;
  private final Supplier<IoHandler> createHandler;
  private final Map<Source, IoRegistration> registrations = new IdentityHashMap<>();

  /** Null until the first deferral, since it takes three file descriptors. */
  private @Nullable IoHandler handler;

  private long nextReadNanos;
  private boolean isReading;

  DeferredInput(EventLoop loop, Supplier<IoHandler> createHandler) {
    this.loop = loop;
    this.createHandler = createHandler;
  }

  /** Returns false if the loop has no ticks, or the kernel has no room for the registration. */
  boolean addSource(Source source) {
    long delayNanos = loop.getTickDelayNanos();
    if (delayNanos == 0) {
      return false;
    }
    IoRegistration registration = null;
    try {
      registration = getHandler().register(new SourceHandle(source));
      registration.submit(EpollIoOps.EPOLLIN);
    } catch (Exception failure) {
      if (registration != null) {
        registration.cancel();
      }
      return false;
    }
    if (registrations.isEmpty()) {
      nextReadNanos = loop.getMonotonicNanos() + delayNanos;
    }
    registrations.put(source, registration);
    source.setInputMasked(true);
    return true;
  }

  /** Has no effect unless {@code source} is deferred. */
  void removeSource(Source source) {
    IoRegistration registration = registrations.remove(source);
    if (registration != null) {
      registration.cancel();
      source.setInputMasked(false);
    }
  }

  /** Returns for how long the loop may block: at least 1 ns, and at most {@code maxNanos}. */
  long limitTimeoutNanos(long nowNanos, long maxNanos) {
    return registrations.isEmpty()
        ? maxNanos
        : Math.max(1, Math.min(nextReadNanos - nowNanos, maxNanos));
  }

  /** Returns whether the current input is that of a tick which is already due. */
  boolean isReading() {
    return isReading;
  }

  void readIfDue() {
    if (registrations.isEmpty() || loop.getMonotonicNanos() < nextReadNanos) {
      return;
    }
    long delayNanos = loop.getTickDelayNanos();
    nextReadNanos = loop.getMonotonicNanos() + delayNanos;
    isReading = true;
    getHandler().run(NonBlockingContext.INSTANCE);
    isReading = false;
    if (delayNanos == 0) {
      List.copyOf(registrations.keySet()).forEach(this::removeSource);
    }
  }

  /** Requires that every source has been removed. */
  void close() {
    if (handler != null) {
      handler.destroy();
    }
  }

  private IoHandler getHandler() {
    if (handler == null) {
      handler = createHandler.get();
      handler.initialize();
    }
    return handler;
  }
}
