package io.verdict.server.fault;

import com.google.common.base.Preconditions;
import io.verdict.protocol.fault.Fault;
import io.verdict.protocol.message.FaultMessage;
import io.verdict.protocol.message.FaultMessage.ClearFaults;
import io.verdict.protocol.message.FaultMessage.FaultStatus;
import io.verdict.protocol.message.FaultMessage.InjectFault;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.netty.NettyNetwork;
import io.verdict.runtime.Disk;
import io.verdict.runtime.FileDisk;
import io.verdict.runtime.ProcessFaults;
import io.verdict.runtime.Worker;
import io.verdict.server.raft.core.RaftHost;
import io.verdict.server.runtime.LoopContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects the faults that clients request into this process. Thread-safe. */
public final class FaultInjector {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
  private static final int MAX_FAULT_COUNT = 256;
  private static final String SHARD_WORKER_PREFIX = "shard-";

  private record Replication(EventLoop loop, RaftHost raft) {}

  private final NettyNetwork network;
  private final FaultyDisk disk;
  private final DiskChanges diskChanges;
  private final List<Replication> replications = new CopyOnWriteArrayList<>();
  private volatile ActiveFaults activeFaults = ActiveFaults.NONE;

  // Guarded by this object.
  private final Map<Long, InjectFault> requestsById = new LinkedHashMap<>();
  private @Nullable Process restartShell;

  /** Must be created before the node reads {@code fileDisk} or opens a connection. */
  public FaultInjector(NettyNetwork network, FileDisk fileDisk) throws IOException {
    LOG.warn("Fault injection is enabled: a client can kill this node and erase its data");
    this.network = network;
    disk = new FaultyDisk(fileDisk, () -> activeFaults);
    diskChanges = new DiskChanges(fileDisk);
    diskChanges.applyRequestedChange();
    IdentityHashMap<EventLoop, ReleaseQueue> releaseQueues = new IdentityHashMap<>();
    network.getLoops().forEach(loop -> releaseQueues.put(loop, new ReleaseQueue(loop)));
    network.setChannelInterceptor(
        (channel, remoteNode, loop) ->
            channel
                .pipeline()
                .addFirst(
                    new FaultyChannel(
                        () -> activeFaults,
                        remoteNode == null ? NodeIdentity.NO_NODE : remoteNode.nodeId(),
                        loop,
                        Objects.requireNonNull(releaseQueues.get(loop)))));
  }

  /** Returns the disk that the node must use. */
  public Disk getDisk() {
    return disk;
  }

  /** Returns the workers that the node must use. A shard's store bypasses {@link #getDisk}. */
  public Worker.Factory wrapWorkers(Worker.Factory workers) {
    return name -> {
      Worker worker = workers.createWorker(name);
      if (!name.startsWith(SHARD_WORKER_PREFIX)) {
        return worker;
      }
      return task ->
          worker.submit(
              () -> {
                disk.waitForReadStallEnd();
                task.run();
              });
    };
  }

  /** Serves requests on the calling loop. */
  public void startLoop(LoopContext context, RaftHost raft) {
    replications.add(new Replication(context.loop(), raft));
    context
        .dispatcher()
        .register(
            FaultMessage.class,
            (connection, request) -> handleRequest(context, connection, request));
  }

  /**
   * Starts a fault that this process requests itself, which needs no {@link #startLoop}. It must be
   * called on {@code loop}.
   */
  public void injectFault(EventLoop loop, InjectFault request) {
    String error = performRequest(loop, request);
    Preconditions.checkArgument(error == null, error);
  }

  public synchronized void clearFaults() {
    List.copyOf(requestsById.values()).forEach(this::endFault);
  }

  private void handleRequest(LoopContext context, Connection connection, FaultMessage request) {
    String error = performRequest(context.loop(), request);
    CompletableFuture<Long> electionCount = CompletableFuture.completedFuture(0L);
    for (Replication replication : replications) {
      electionCount =
          electionCount.thenCombine(
              CompletableFuture.supplyAsync(
                  replication.raft()::getElectionCount, replication.loop()),
              Long::sum);
    }
    long incarnationId = context.identity().incarnationId();
    var unused =
        electionCount.thenAcceptAsync(
            count -> {
              connection.send(new FaultStatus(incarnationId, count, activeFaults.faults, error));
              if (error == null && request instanceof InjectFault injection) {
                // The next iteration follows the flush of the response.
                context.loop().execute(() -> signalProcess(injection));
              }
            },
            context.loop());
  }

  /** Returns why the request is refused, or null. */
  private synchronized @Nullable String performRequest(EventLoop loop, FaultMessage request) {
    try {
      if (request instanceof InjectFault injection) {
        startFault(loop, injection);
      } else if (request instanceof ClearFaults) {
        clearFaults();
      }
      return null;
    } catch (IOException | IllegalArgumentException failure) {
      return String.valueOf(failure.getMessage());
    }
  }

  private void startFault(EventLoop loop, InjectFault request) throws IOException {
    Fault fault = request.fault();
    long durationMillis = request.durationMillis();
    boolean pausesProcess = fault instanceof Fault.Pause || fault instanceof Fault.Throttle;
    long minMillis = pausesProcess ? 1 : 0;
    if (durationMillis < minMillis || durationMillis > Fault.MAX_MILLIS) {
      throw new IllegalArgumentException(
          "durationMillis=%d of %s is not from %d to %d"
              .formatted(durationMillis, fault, minMillis, Fault.MAX_MILLIS));
    }
    if (requestsById.containsKey(request.faultId())) {
      return;
    }
    LOG.info("Injecting {}, durationMillis={}", fault, durationMillis);
    if (fault instanceof Fault.Depose) {
      deposeLeaders();
    } else if (fault.endsProcess()) {
      if (fault instanceof Fault.Kill kill) {
        diskChanges.requestChange(kill.diskChange());
      }
      if (durationMillis > 0 && restartShell == null) {
        restartShell = ProcessFaults.prepareRestart(durationMillis);
      }
    } else if (!pausesProcess) {
      if (requestsById.size() >= MAX_FAULT_COUNT) {
        throw new IllegalArgumentException(MAX_FAULT_COUNT + " faults are already active");
      }
      requestsById.put(request.faultId(), request);
      publishFaults();
      if (durationMillis > 0) {
        loop.schedule(TimeUnit.MILLISECONDS.toNanos(durationMillis), () -> endFault(request));
      }
    }
  }

  private synchronized void endFault(InjectFault request) {
    if (requestsById.remove(request.faultId(), request)) {
      if (request.fault() instanceof Fault.Handover) {
        deposeLeaders();
      }
      publishFaults();
    }
  }

  private void publishFaults() {
    ActiveFaults faults =
        new ActiveFaults(requestsById.values().stream().map(InjectFault::fault).toList());
    activeFaults = faults;
    network.setPacketCounter(faults.loss == null ? null : faults::getPacketCounts);
    network.setWallClockOffsetMillis(
        faults.clockSkew == null ? 0 : faults.clockSkew.offsetMillis());
  }

  private void deposeLeaders() {
    replications.forEach(
        replication -> replication.loop().execute(replication.raft()::deposeLeaders));
  }

  private void signalProcess(InjectFault request) {
    try {
      if (request.fault() instanceof Fault.Pause) {
        ProcessFaults.pauseProcess(ProcessHandle.current().pid(), request.durationMillis());
      } else if (request.fault() instanceof Fault.Throttle throttle) {
        ProcessFaults.throttleCurrentProcess(throttle, request.durationMillis());
      } else if (request.fault() instanceof Fault.Stop) {
        ProcessFaults.signalCurrentProcess("TERM");
      } else if (request.fault() instanceof Fault.Kill kill) {
        if (kill.diskChange() == Fault.DiskChange.LOSE_UNSYNCED) {
          disk.losePower();
        }
        ProcessFaults.signalCurrentProcess("KILL");
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot inject " + request.fault(), failure);
    }
  }
}
