package io.verdict.server.node;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.message.ControllerMessage.Subscribe;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.ClusterDescription.Controller;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.TransportRules;
import io.verdict.protocol.net.Versions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a rolling upgrade of a cluster below {@link Versions#OLDEST}, before the node reads its
 * data directory. This release writes that version's formats whatever the metadata says, so it
 * migrates such a cluster only if no controller majority of an earlier release is running.
 */
final class UpgradeCheck {
  private final EventLoop loop;
  private final List<Controller> controllers;
  private final List<Connection> connections = new ArrayList<>();
  private final CompletableFuture<Optional<String>> refusal = new CompletableFuture<>();

  private int absentCount;
  private int outdatedCount;
  private @Nullable String outdatedDetail;

  private UpgradeCheck(EventLoop loop, List<Controller> controllers) {
    this.loop = loop;
    this.controllers = controllers;
  }

  /** Blocks until one controller is new enough, a majority is absent, or all have answered. */
  static void checkRunningControllers(EventLoop loop, NodeConfig config) throws IOException {
    UpgradeCheck check = new UpgradeCheck(loop, config.controllers());
    loop.execute(() -> check.queryControllers(config.nodeId()));
    Optional<String> detail = check.refusal.join();
    if (detail.isPresent()) {
      throw new IOException(
          ("A rolling upgrade needs cluster version %d, but %s. The data directory is unchanged."
                  + " Upgrade every node to release 0.3 and remove cluster.version.max first,"
                  + " or stop all nodes before you start this release")
              .formatted(Versions.OLDEST, detail.get()));
    }
  }

  private void queryControllers(int localNodeId) {
    loop.schedule(TransportRules.HANDSHAKE_TIMEOUT_NANOS, () -> complete(outdatedDetail));
    for (Controller controller : controllers) {
      if (controller.nodeId() == localNodeId) {
        absentCount++;
      } else {
        connections.add(
            loop.connect(controller.address(), GroupIds.METADATA, new Query(controller)));
      }
    }
    completeIfDecided();
  }

  private void completeIfDecided() {
    if (absentCount > controllers.size() / 2) {
      complete(null);
    } else if (absentCount + outdatedCount == controllers.size()) {
      complete(outdatedDetail);
    }
  }

  private void complete(@Nullable String detail) {
    if (refusal.complete(Optional.ofNullable(detail))) {
      connections.forEach(Connection::close);
    }
  }

  private final class Query implements ConnectionHandler {
    private final Controller controller;
    private boolean isOutdated;

    Query(Controller controller) {
      this.controller = controller;
    }

    @Override
    public void onOpen(Connection connection) {
      if (connection.supportsVersion(Versions.V4)) {
        complete(null); // That controller has passed this check.
      } else {
        connection.send(new Subscribe(/* followMetadata= */ true, /* metadataVersion= */ 0));
      }
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      if (message instanceof MetadataUpdate update && update.baseVersion() == 0) {
        int clusterVersion =
            MetadataImage.createFromSnapshot(MetadataDelta.CODEC.decode(update.delta()))
                .getClusterVersion();
        if (clusterVersion >= Versions.OLDEST) {
          complete(null);
        } else {
          markOutdated("has cluster version " + clusterVersion);
        }
      }
    }

    @Override
    public void onClose(Connection connection, CloseReason reason, String detail) {
      if (reason == CloseReason.REJECTED && detail.startsWith("No common wire version")) {
        markOutdated("runs release 0.1 or 0.2");
      } else if (!isOutdated) {
        absentCount++;
        completeIfDecided();
      }
    }

    private void markOutdated(String detail) {
      if (!isOutdated) {
        isOutdated = true;
        outdatedCount++;
        outdatedDetail =
            "controller %d at %s %s".formatted(controller.nodeId(), controller.address(), detail);
        completeIfDecided();
      }
    }
  }
}
