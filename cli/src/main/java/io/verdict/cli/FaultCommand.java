package io.verdict.cli;

import io.verdict.bench.fault.FaultClient;
import io.verdict.bench.fault.FaultClient.Reply;
import io.verdict.bench.fault.FaultTarget;
import io.verdict.bench.workload.FaultSpec;
import io.verdict.protocol.message.FaultMessage;
import io.verdict.protocol.message.FaultMessage.FaultStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "fault",
    description = "Inject faults into nodes that were started with fault.injection.enable=true.",
    subcommands = {
      FaultCommand.Inject.class,
      FaultCommand.Clear.class,
      FaultCommand.ListFaults.class
    })
final class FaultCommand {
  record FaultListReport(List<NodeReport> nodes) {}

  /** A node's active faults and the elections it has won since it started, or else an error. */
  record NodeReport(int id, List<String> faults, long electionCount, @Nullable String error) {}

  /** A subcommand that sends a request to some nodes, and reports their faults. */
  abstract static class Action implements Callable<Integer> {
    @Mixin ClientOptions client = new ClientOptions();
    @Mixin OutputOptions output = new OutputOptions();

    abstract List<Reply> sendRequests() throws IOException;

    @Override
    public Integer call() throws IOException {
      List<Reply> replies = sendRequests();
      List<NodeReport> nodes = replies.stream().map(Action::describeNode).toList();
      output.printReport(
          new FaultListReport(nodes),
          () -> nodes.stream().map(Action::formatNode).collect(Collectors.joining("\n")));
      FaultClient.checkReplies(replies);
      return ExitCode.SUCCESS;
    }

    List<Reply> sendToTarget(String targetText, FaultMessage request) throws IOException {
      FaultTarget target = FaultTarget.parse(targetText);
      try (FaultClient faults = new FaultClient(client.readProperties())) {
        return faults.sendRequests(target.resolveNodeIds(faults, Set.of(), new Random()), request);
      }
    }

    private static NodeReport describeNode(Reply reply) {
      FaultStatus status = reply.status();
      return status == null
          ? new NodeReport(reply.nodeId(), List.of(), 0, reply.error())
          : new NodeReport(
              reply.nodeId(),
              status.faults().stream().map(Object::toString).toList(),
              status.electionCount(),
              null);
    }

    private static String formatNode(NodeReport node) {
      return node.error() != null
          ? node.error()
          : "Node %d: %d elections won, active faults: %s"
              .formatted(node.id(), node.electionCount(), node.faults());
    }
  }

  @Command(
      name = "inject",
      description = "Start a fault, and return at once.",
      footer = {
        "%nActions, each with target=TARGET and optionally for=DURATION:",
        "  fsync-stall [stall=300ms interval=5s]   disk-full",
        "  delay [min=0ms] max=50ms                drop-responses [percent=100]",
        "  partition [from=others|clients|TARGET] [direction=both|in|out]",
        "  link-delay delay=10ms [from=others|clients|TARGET]",
        "  packet-loss percent=5                   throttle run=10ms period=100ms",
        "  read-stall                              stop",
        "  clock-skew min=-15s max=15s             depose   handover   pause",
        "  kill [disk=lose-unsynced|wipe|save-copy|roll-back|corrupt-wal|...]",
        "%nTargets, separated by commas:",
        "  ID, all, controllers, brokers, controller-majority, metadata-leader,",
        "  shard-leader:SHARD, partition-leader:TOPIC:PARTITION,",
        "  partition-follower:TOPIC:PARTITION, rack:INDEX, site:INDEX,",
        "  random-controller[:COUNT], random-broker[:COUNT]",
        "%nExample: verdict fault inject kill target=shard-leader:0 for=5s ..."
      })
  static final class Inject extends Action {
    @Parameters(arity = "1..*", paramLabel = "WORD", description = "ACTION OPTION=VALUE...")
    List<String> words = new ArrayList<>();

    @Override
    List<Reply> sendRequests() throws IOException {
      FaultSpec spec = FaultSpec.parse(String.join(" ", words));
      if (spec.needsWorkload()) {
        throw new IllegalArgumentException(
            "at, every, external and rolling-restart are available only in a workload");
      }
      Random random = new Random();
      try (FaultClient faults = new FaultClient(client.readProperties())) {
        List<CompletableFuture<Reply>> replies = new ArrayList<>();
        spec.drawFaults(spec.drawAction(random), faults, Set.of(), random)
            .forEach(
                (nodeId, fault) ->
                    replies.add(
                        faults.sendRequest(
                            nodeId,
                            new FaultMessage.InjectFault(
                                random.nextLong(), fault, spec.duration().toMillis()))));
        return replies.stream().map(CompletableFuture::join).toList();
      }
    }
  }

  @Command(name = "clear", description = "End the active faults.")
  static final class Clear extends Action {
    @Option(names = "--target", paramLabel = "TARGET", description = "Default: all.")
    String target = "all";

    @Override
    List<Reply> sendRequests() throws IOException {
      return sendToTarget(target, new FaultMessage.ClearFaults());
    }
  }

  @Command(name = "list", description = "List the active faults and the election counts.")
  static final class ListFaults extends Action {
    @Option(names = "--target", paramLabel = "TARGET", description = "Default: all.")
    String target = "all";

    @Override
    List<Reply> sendRequests() throws IOException {
      return sendToTarget(target, new FaultMessage.GetFaults());
    }
  }
}
