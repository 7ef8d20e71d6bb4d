package io.verdict.protocol.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.Description;
import io.verdict.protocol.message.ControllerMessage.GetDescription;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.TransportRules;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the bootstrap servers in turn for the cluster's description. */
final class Bootstrapper implements ConnectionHandler {
  private static final long ATTEMPT_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** Once a server is silent, this many calls of {@link #requestDescription} try all of them. */
  private static final int MAX_ROUND_COUNT = 10;

  private record Attempt(Address address, Connection connection, long startNanos) {}

  record Server(int nodeId, Address address) {}

  private final EventLoop loop;
  private final List<Address> addresses;
  private final Consumer<ClusterDescription> descriptionListener;
  private final Consumer<String> errorListener;
  private final List<Attempt> attempts = new ArrayList<>();
  private int nextIndex;
  private @Nullable Server lastServer;

  /** Bounds the attempts that follow a failure at once, so that refusals cause no busy loop. */
  private int immediateRetryCount;

  Bootstrapper(
      EventLoop loop,
      List<Address> addresses,
      Consumer<ClusterDescription> descriptionListener,
      Consumer<String> errorListener) {
    this.loop = loop;
    this.addresses = List.copyOf(addresses);
    this.descriptionListener = descriptionListener;
    this.errorListener = errorListener;
    nextIndex = addresses.isEmpty() ? 0 : loop.getRandom().nextInt(addresses.size());
  }

  /** Starts further attempts beside the running ones, so that silent servers delay little. */
  void requestDescription() {
    for (Attempt attempt : List.copyOf(attempts)) {
      if (loop.getActiveNanos() - attempt.startNanos > ATTEMPT_TIMEOUT_NANOS) {
        attempts.remove(attempt);
        attempt.connection.close();
        errorListener.accept("bootstrap server " + attempt.address + ": no response");
      }
    }
    immediateRetryCount = addresses.size() - 1;
    int attemptCount =
        attempts.isEmpty() ? 1 : (addresses.size() + MAX_ROUND_COUNT - 1) / MAX_ROUND_COUNT;
    for (int index = 0; index < attemptCount; index++) {
      startAttempt();
    }
  }

  /** Returns the server that sent the latest description. */
  @Nullable Server getLastServer() {
    return lastServer;
  }

  void cancelAttempts() {
    attempts.forEach(attempt -> attempt.connection.close());
    attempts.clear();
  }

  private void startAttempt() {
    for (int count = 0; count < addresses.size(); count++) {
      Address address = addresses.get(nextIndex);
      nextIndex = (nextIndex + 1) % addresses.size();
      if (attempts.stream()
          .noneMatch(
              attempt ->
                  attempt.address.equals(address)
                      && loop.getActiveNanos() - attempt.startNanos
                          < TransportRules.NEXT_ADDRESS_DELAY_NANOS)) {
        Connection connection = loop.connect(address, GroupIds.METADATA, this);
        attempts.add(new Attempt(address, connection, loop.getActiveNanos()));
        connection.send(new GetDescription());
        return;
      }
    }
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    if (message instanceof Description response && !attempts.isEmpty()) {
      NodeIdentity node = connection.getPeer().node();
      for (Attempt attempt : attempts) {
        if (node != null && attempt.connection.equals(connection)) {
          lastServer = new Server(node.nodeId(), attempt.address);
        }
      }
      cancelAttempts();
      descriptionListener.accept(response.description());
    }
  }

  @Override
  public void onClose(Connection connection, CloseReason reason, String detail) {
    for (Attempt attempt : List.copyOf(attempts)) {
      if (attempt.connection.equals(connection)) {
        attempts.remove(attempt);
        errorListener.accept("bootstrap server " + attempt.address + ": " + detail);
        if (immediateRetryCount-- > 0) {
          startAttempt();
        }
      }
    }
  }
}
