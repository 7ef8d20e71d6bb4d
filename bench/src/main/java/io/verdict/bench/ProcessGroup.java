package io.verdict.bench;

import io.verdict.bench.load.ControlChannel;
import io.verdict.bench.load.ControlMessage.ConsumerTask;
import io.verdict.bench.load.ControlMessage.Done;
import io.verdict.bench.load.ControlMessage.Failure;
import io.verdict.bench.load.ControlMessage.Hello;
import io.verdict.bench.load.ControlMessage.Prepare;
import io.verdict.bench.load.LoadProcess;
import io.verdict.bench.workload.Workload;
import java.io.Closeable;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's connections to the load processes of all agents. */
final class ProcessGroup implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ProcessGroup.class);
  private static final Duration HELLO_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(3);

  interface Request<T> {
    T sendTo(ProcessLink link) throws IOException;
  }

  private final List<ProcessLink> links = new ArrayList<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();

  /** Waits until every process of every agent has joined. */
  void acceptProcesses(
      ServerSocket listener, Workload workload, BenchmarkOptions options, LocalProcesses local)
      throws IOException {
    long deadlineNanos = System.nanoTime() + LoadProcess.JOIN_TIMEOUT.toNanos();
    listener.setSoTimeout(200);
    for (List<Integer> missing = findMissingAgents(options.agentCount());
        !missing.isEmpty();
        missing = findMissingAgents(options.agentCount())) {
      local.throwIfFailed();
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "Agents %s did not join within %d s"
                .formatted(missing, LoadProcess.JOIN_TIMEOUT.toSeconds()));
      }
      try {
        acceptProcess(listener.accept(), workload, options);
      } catch (SocketTimeoutException e) {
        LOG.trace("Waiting for agents {}", missing);
      }
    }
    // Alternating agents spreads consumers and generators over the machines.
    links.sort(
        Comparator.<ProcessLink>comparingInt(link -> link.hello.processIndex())
            .thenComparingInt(link -> link.hello.agentIndex()));
  }

  private void acceptProcess(Socket socket, Workload workload, BenchmarkOptions options)
      throws IOException {
    ControlChannel channel = new ControlChannel(socket);
    ProcessLink link;
    try {
      socket.setSoTimeout((int) HELLO_TIMEOUT.toMillis());
      link = new ProcessLink(channel, channel.receiveMessage(Hello.class));
      socket.setSoTimeout((int) RESPONSE_TIMEOUT.toMillis());
    } catch (IOException e) {
      LOG.warn("Ignoring a connection that is not from a load process: {}", e.getMessage());
      channel.close();
      return;
    }
    boolean isDuplicate = links.stream().anyMatch(other -> other.getName().equals(link.getName()));
    links.add(link);
    if (isDuplicate
        || link.hello.agentCount() != options.agentCount()
        || link.hello.driverType() != options.driverType()
        || !link.hello.workloadDigest().equals(workload.computeDigest())) {
      String description =
          "Agent %d %s"
              .formatted(
                  link.hello.agentIndex(),
                  isDuplicate
                      ? "was started twice"
                      : "differs from the leader in its workload, driver or agent count");
      channel.sendMessage(new Failure(description));
      throw new IllegalArgumentException(description);
    }
  }

  private List<Integer> findMissingAgents(int agentCount) {
    return IntStream.range(0, agentCount)
        .filter(
            agentIndex -> {
              List<ProcessLink> joined =
                  links.stream().filter(link -> link.hello.agentIndex() == agentIndex).toList();
              return joined.isEmpty() || joined.size() < joined.get(0).hello.processCount();
            })
        .boxed()
        .toList();
  }

  /** Divides the producers and consumers among the processes, and waits until they are open. */
  void prepareProcesses(Workload workload, long runId, List<ConsumerTask> consumers)
      throws IOException, InterruptedException {
    List<ProcessLink> generatorOwners = new ArrayList<>();
    int maxThreadCount = links.stream().mapToInt(link -> link.hello.threadCount()).max().orElse(0);
    for (int threadIndex = 0; threadIndex < maxThreadCount; threadIndex++) {
      for (ProcessLink link : links) {
        if (threadIndex < link.hello.threadCount()
            && generatorOwners.size() < workload.producers().count()) {
          generatorOwners.add(link);
        }
      }
    }
    sendToAll(
        link -> {
          List<Integer> generatorIndexes =
              IntStream.range(0, generatorOwners.size())
                  .filter(index -> generatorOwners.get(index).equals(link))
                  .boxed()
                  .toList();
          List<ConsumerTask> tasks =
              consumers.stream()
                  .filter(task -> links.get(task.consumer() % links.size()).equals(link))
                  .toList();
          return link.sendRequest(
              new Prepare(runId, generatorIndexes, generatorOwners.size(), tasks), Done.class);
        });
  }

  /** Sends a request to all processes in parallel, and returns their responses. */
  <T> List<T> sendToAll(Request<T> request) throws IOException, InterruptedException {
    List<Future<T>> futures =
        links.stream().map(link -> executor.submit(() -> request.sendTo(link))).toList();
    List<T> responses = new ArrayList<>();
    for (Future<T> future : futures) {
      try {
        responses.add(future.get());
      } catch (ExecutionException e) {
        throw new IOException(
            "Load process " + links.get(responses.size()).getName() + " failed", e.getCause());
      }
    }
    return responses;
  }

  @Override
  public void close() throws IOException {
    executor.shutdown();
    for (ProcessLink link : links) {
      link.close();
    }
  }
}
