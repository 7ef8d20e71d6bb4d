package io.verdict.protocol.netty;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.util.IdentityHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lets a connection read its epoll socket without the channel's pipeline and allocator. With
 * thousands of connections, each of their objects is a cache miss. The channel still handles every
 * other event. A connection can also move its input to {@link DeferredInput}.
 */
final class DirectReadHandler implements IoHandler {
  /** Reads a socket that has input. */
  interface SocketReader {
    /** Returns false if the channel must read the input, or the rest of it. */
    boolean tryReadSocket();
  }

  private final IoHandler delegate;
  private final DeferredInput deferredInput;
  private final IdentityHashMap<FileDescriptor, Handle> handlesBySocket = new IdentityHashMap<>();

  DirectReadHandler(IoHandler delegate, DeferredInput deferredInput) {
    this.delegate = delegate;
    this.deferredInput = deferredInput;
  }

  /** Returns null unless the channel of {@code socket} is registered with this handler. */
  @Nullable Handle findHandle(FileDescriptor socket) {
    return handlesBySocket.get(socket);
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    if (!(handle instanceof EpollIoHandle channelHandle)) {
      return delegate.register(handle);
    }
    Handle wrapper = new Handle(channelHandle);
    wrapper.registration = delegate.register(wrapper);
    return wrapper;
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    int eventCount = delegate.run(context);
    // As all input, this precedes the timers, which could otherwise take a pause for silence.
    deferredInput.readIfDue();
    return eventCount;
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
    deferredInput.close();
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  /** Stands between a channel and its registration, in both directions. */
  final class Handle implements EpollIoHandle, IoRegistration, DeferredInput.Source {
    private final EpollIoHandle channelHandle;
    private @Nullable IoRegistration registration;
    private @Nullable SocketReader reader;

    /** The events that the channel has asked for. */
    private EpollIoOps channelOps = EpollIoOps.NONE;

    private boolean isInputMasked;

    Handle(EpollIoHandle channelHandle) {
      this.channelHandle = channelHandle;
    }

    void setReader(SocketReader newReader) {
      reader = newReader;
    }

    /** Returns whether the input is now deferred. */
    boolean deferInput() {
      return isInputMasked
          || (isValid()
              && channelOps.contains(EpollIoOps.EPOLLIN)
              && deferredInput.addSource(this));
    }

    void resumeInput() {
      if (isInputMasked) {
        deferredInput.removeSource(this);
      }
    }

    @Override
    public void setInputMasked(boolean isMasked) {
      isInputMasked = isMasked;
      if (isValid()) {
        submit(channelOps);
      }
    }

    @Override
    public long submit(IoOps ops) {
      channelOps = (EpollIoOps) ops;
      if (!channelOps.contains(EpollIoOps.EPOLLIN)) {
        resumeInput();
      }
      return getRegistration().submit(isInputMasked ? channelOps.without(EpollIoOps.EPOLLIN) : ops);
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // Netty declares it so.
    public <T> T attachment() {
      return getRegistration().attachment();
    }

    @Override
    public boolean isValid() {
      return getRegistration().isValid();
    }

    @Override
    public boolean cancel() {
      return getRegistration().cancel();
    }

    private IoRegistration getRegistration() {
      return Objects.requireNonNull(registration);
    }

    @Override
    public void handle(IoRegistration unused, IoEvent event) {
      handleInput(event);
    }

    @Override
    public void handleInput(IoEvent event) {
      boolean isOnlyReadable = ((EpollIoEvent) event).ops().value() == EpollIoOps.EPOLLIN.value();
      if (reader == null || !isOnlyReadable || !reader.tryReadSocket()) {
        channelHandle.handle(this, event);
      }
    }

    @Override
    public FileDescriptor fd() {
      return channelHandle.fd();
    }

    @Override
    public void registered() {
      handlesBySocket.put(fd(), this);
      channelHandle.registered();
    }

    @Override
    public void unregistered() {
      resumeInput();
      handlesBySocket.remove(fd());
      channelHandle.unregistered();
    }

    @Override
    public void close() throws Exception {
      channelHandle.close();
    }
  }
}
