package io.verdict.bench;

import io.verdict.bench.load.ControlChannel;
import io.verdict.bench.load.ControlMessage;
import io.verdict.bench.load.ControlMessage.ClockReading;
import io.verdict.bench.load.ControlMessage.Counts;
import io.verdict.bench.load.ControlMessage.Done;
import io.verdict.bench.load.ControlMessage.Finish;
import io.verdict.bench.load.ControlMessage.Finished;
import io.verdict.bench.load.ControlMessage.GetCounts;
import io.verdict.bench.load.ControlMessage.Hello;
import io.verdict.bench.load.ControlMessage.ReadClock;
import io.verdict.bench.load.ControlMessage.Start;
import io.verdict.bench.load.ControlMessage.StreamSize;
import io.verdict.protocol.message.TraceMessage.TraceEvent;
import io.verdict.testkit.history.ClockMapping;
import io.verdict.testkit.history.FileHistory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The leader's view of one load process. */
final class ProcessLink implements Closeable {
  /** What a process returns at the end of a run. */
  record Results(
      List<FileHistory.Stream> streams,
      Map<String, Long> reasonCounts,
      List<TraceEvent> traceEvents) {}

  final Hello hello;

  private final ControlChannel channel;
  private final ClockSynchronizer clock = new ClockSynchronizer();
  private final List<TraceEvent> traceEvents = new ArrayList<>();

  ProcessLink(ControlChannel channel, Hello hello) {
    this.channel = channel;
    this.hello = hello;
  }

  String getName() {
    return "agent-" + hello.agentIndex() + "-process-" + hello.processIndex();
  }

  <T extends ControlMessage> T sendRequest(ControlMessage request, Class<T> responseType)
      throws IOException {
    channel.sendMessage(request);
    return channel.receiveMessage(responseType);
  }

  ProcessLink sampleClock(int sampleCount) throws IOException {
    for (int count = 0; count < sampleCount; count++) {
      long requestNanos = System.nanoTime();
      long remoteNanos = sendRequest(new ReadClock(), ClockReading.class).timeNanos();
      clock.addSample(requestNanos, remoteNanos, System.nanoTime());
    }
    return this;
  }

  Counts readCounts() throws IOException {
    Counts counts = sendRequest(new GetCounts(), Counts.class);
    traceEvents.addAll(counts.traceEvents());
    return counts;
  }

  Done startLoad(long originNanos) throws IOException {
    return sendRequest(new Start(clock.toRemoteNanos(originNanos)), Done.class);
  }

  Results collectResults(Path directory, long originNanos) throws IOException {
    ClockMapping mapping = clock.createMapping(originNanos);
    Finished finished = sendRequest(new Finish(), Finished.class);
    List<FileHistory.Stream> streams = new ArrayList<>();
    for (StreamSize size : finished.streams()) {
      String fileName = getName() + "-stream-" + streams.size() + ".history";
      channel.receiveFile(directory.resolve(fileName), size.byteCount());
      streams.add(new FileHistory.Stream(fileName, size.eventCount(), mapping));
    }
    return new Results(
        streams, finished.reasonCounts(), TraceCollector.convertTimes(traceEvents, mapping));
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
