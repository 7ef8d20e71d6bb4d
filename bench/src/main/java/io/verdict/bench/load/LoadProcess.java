package io.verdict.bench.load;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.verdict.bench.load.ControlMessage.ClockReading;
import io.verdict.bench.load.ControlMessage.Done;
import io.verdict.bench.load.ControlMessage.Drain;
import io.verdict.bench.load.ControlMessage.Failure;
import io.verdict.bench.load.ControlMessage.Finish;
import io.verdict.bench.load.ControlMessage.GetCounts;
import io.verdict.bench.load.ControlMessage.Hello;
import io.verdict.bench.load.ControlMessage.Prepare;
import io.verdict.bench.load.ControlMessage.ReadClock;
import io.verdict.bench.load.ControlMessage.Start;
import io.verdict.bench.workload.Workload;
import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.net.Address;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The main class of a load process. It follows the leader, and exits when the leader does. */
public final class LoadProcess {
  public static final Duration JOIN_TIMEOUT = Duration.ofMinutes(2);
  public static final Codec<Launch> LAUNCH_CODEC = Codec.of(Launch.class);

  private static final Logger LOG = LoggerFactory.getLogger(LoadProcess.class);

  /** The content of the process's standard input. */
  public record Launch(
      Address leaderAddress,
      String bootstrapServers,
      String historyDirectory,
      Map<String, String> workloadEntries,
      Hello hello) {}

  private LoadProcess() {}

  public static void main(String[] arguments) throws IOException {
    Launch launch = LAUNCH_CODEC.decode(System.in.readAllBytes());
    Path directory = Files.createDirectories(Path.of(launch.historyDirectory()));
    int exitCode = 0;
    try (ControlChannel channel = connectToLeader(launch.leaderAddress())) {
      channel.sendMessage(launch.hello());
      try {
        serveRequests(launch, directory, channel);
      } catch (RuntimeException | ExecutionException e) {
        LOG.debug("Load process failed", e);
        channel.sendMessage(new Failure(describeFailure(e)));
        exitCode = 1;
      }
    } catch (IOException | InterruptedException e) {
      LOG.error("Load process stopped: {}", describeFailure(e));
      exitCode = 1;
    }
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    System.exit(exitCode);
  }

  private static void serveRequests(Launch launch, Path directory, ControlChannel channel)
      throws IOException, InterruptedException, ExecutionException {
    Prepare prepare = channel.receiveMessage(Prepare.class);
    LoadRunner runner =
        new LoadRunner(
            Workload.parse(launch.workloadEntries()),
            launch.hello().driverType(),
            launch.bootstrapServers(),
            directory,
            prepare);
    runner.openClients();
    channel.sendMessage(new Done());
    while (true) {
      ControlMessage request = channel.receiveMessage(ControlMessage.class);
      if (request instanceof ReadClock) {
        channel.sendMessage(new ClockReading(System.nanoTime()));
      } else if (request instanceof GetCounts) {
        channel.sendMessage(runner.getCounts());
      } else if (request instanceof Start start) {
        runner.startLoad(start.timeNanos());
        channel.sendMessage(new Done());
      } else if (request instanceof Drain drain) {
        runner.drainAndStop(Duration.ofMillis(drain.timeoutMillis()));
        channel.sendMessage(new Done());
      } else if (request instanceof Finish) {
        runner.sendHistory(channel);
        return;
      } else {
        throw new IOException("Unexpected request " + request);
      }
    }
  }

  /** Retries, because the agents of a run start at different times. */
  private static ControlChannel connectToLeader(Address address)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + JOIN_TIMEOUT.toNanos();
    while (true) {
      try {
        return new ControlChannel(new Socket(address.host(), address.port()));
      } catch (ConnectException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException("No benchmark leader listens at " + address, e);
        }
        Thread.sleep(200);
      }
    }
  }

  private static String describeFailure(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .filter(cause -> !(cause instanceof ExecutionException))
        .map(cause -> cause.getMessage() == null ? cause.toString() : cause.getMessage())
        .distinct()
        .collect(Collectors.joining(": "));
  }
}
