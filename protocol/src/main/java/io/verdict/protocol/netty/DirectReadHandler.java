package io.verdict.protocol.netty;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets a connection read its epoll socket without the channel's pipeline and allocator. With
 * thousands of connections, each of their objects is a cache miss. The channel still handles every
 * other event.
 */
final class DirectReadHandler implements IoHandler {
  /** Reads a socket that has input. */
  interface SocketReader {
    /** Returns false if the channel must read the input, or the rest of it. */
    boolean tryReadSocket();
  }

  private final IoHandler delegate;
  private final IdentityHashMap<FileDescriptor, Handle> handlesBySocket = new IdentityHashMap<>();

  DirectReadHandler(IoHandler delegate) {
    this.delegate = delegate;
  }

  /** Has no effect unless the channel of {@code socket} is registered with this handler. */
  void setReader(FileDescriptor socket, SocketReader reader) {
    Handle handle = handlesBySocket.get(socket);
    if (handle != null) {
      handle.reader = reader;
    }
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle instanceof EpollIoHandle epoll ? new Handle(epoll) : handle);
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return delegate.run(context);
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  private final class Handle implements EpollIoHandle {
    private final EpollIoHandle channelHandle;
    private @Nullable SocketReader reader;

    Handle(EpollIoHandle channelHandle) {
      this.channelHandle = channelHandle;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      boolean isOnlyReadable = ((EpollIoEvent) event).ops().value() == EpollIoOps.EPOLLIN.value();
      if (reader == null || !isOnlyReadable || !reader.tryReadSocket()) {
        channelHandle.handle(registration, event);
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
      handlesBySocket.remove(fd());
      channelHandle.unregistered();
    }

    @Override
    public void close() throws Exception {
      channelHandle.close();
    }
  }
}
