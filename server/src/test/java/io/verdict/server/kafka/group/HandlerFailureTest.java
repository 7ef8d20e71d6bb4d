package io.verdict.server.kafka.group;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.net.Connection;
import io.verdict.server.kafka.connection.KafkaLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An exception in a handler of client input closes the connection, and halts no node. */
class HandlerFailureTest {
  private final GroupFixture fixture = new GroupFixture();
  private final KafkaLoop loop = fixture.getResources(0).getLoop(0);

  @Test
  void closesANativeConnection() {
    assertThat(failNativeRequests(new IndexOutOfBoundsException()))
        .isNotEmpty()
        .noneMatch(Connection::isOpen);
  }

  @Test
  void haltsForABrokenInvariant() {
    assertThatThrownBy(() -> failNativeRequests(new InvariantViolation("Stored state is invalid")))
        .hasStackTraceContaining("Stored state is invalid");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesAKafkaConnectionAfterAFailureInALaterTask(boolean failsInCallback) {
    long availableBytes = loop.node.requestBudget.getAvailableBytes();
    loop.registerHandler(
        ApiKeys.DESCRIBE_LOG_DIRS,
        2,
        2,
        (request, data) ->
            loop.<Boolean>callGroupLoop(
                1,
                (owner, reply) -> {
                  checkState(failsInCallback);
                  reply.accept(false);
                },
                result -> checkState(result)));

    assertThatThrownBy(() -> fixture.exchangeRequest(0, new DescribeLogDirsRequestData(), 2))
        .hasMessageContaining("closed the connection");
    assertThat(loop.node.requestBudget.getAvailableBytes()).isEqualTo(availableBytes);
  }

  private List<Connection> failNativeRequests(RuntimeException failure) {
    List<Connection> connections = new ArrayList<>();
    loop.getContext()
        .dispatcher()
        .setClientGuard(
            (connection, message) -> {
              connections.add(connection);
              throw failure;
            });
    var unused = fixture.admin.createTopicAsync("other", 1, Map.of());
    fixture.simulator.runFor(Duration.ofSeconds(1));
    return connections;
  }
}
