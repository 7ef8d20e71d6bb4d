package io.verdict.server.kafka.group.membership;

import static io.verdict.server.kafka.group.GroupFixture.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.verdict.server.kafka.group.GroupFixture;
import java.time.Duration;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class RebalanceTimeoutTest {
  private final GroupFixture fixture = new GroupFixture();

  /** Kafka's state machine logs an error after each rebalance timeout without a rejoined member. */
  @Test
  void silentStaticMemberCausesAtMostOneErrorPerSecond() {
    joinGroup("static");
    var leave = new LeaveGroupRequestData().setGroupId(GROUP).setMemberId(joinGroup(null));
    fixture.callCoordinator(leave, 0, LeaveGroupResponseData::errorCode);
    Logger logger = (Logger) LoggerFactory.getLogger("org.apache.kafka.coordinator.group");
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    appender.start();
    logger.addAppender(appender);
    try {
      fixture.simulator.runFor(Duration.ofSeconds(5));
    } finally {
      logger.detachAppender(appender);
    }

    assertThat(appender.list.size()).isBetween(1, 5);
  }

  private String joinGroup(@Nullable String instanceId) {
    JoinGroupRequestData join =
        new JoinGroupRequestData()
            .setGroupId(GROUP)
            .setGroupInstanceId(instanceId)
            .setProtocolType("test")
            .setSessionTimeoutMs(60_000)
            .setRebalanceTimeoutMs(20);
    join.protocols().add(new JoinGroupRequestProtocol().setName("range").setMetadata(new byte[0]));
    return fixture
        .callCoordinator(join, instanceId == null ? 3 : 5, JoinGroupResponseData::errorCode)
        .memberId();
  }
}
