package io.verdict.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.MetadataImage;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class MessageGuardTest {
  /** A new message fails this test until it is NodeOnly, has a rule, or is listed as a response. */
  @Test
  void hasRuleForEveryClientRequest() throws IOException {
    MessageGuard guard = new MessageGuard(Authorizer.UNRESTRICTED, new MetadataImage());
    assertThat(
            ClassPath.from(Message.class.getClassLoader()).getAllClasses().stream()
                .filter(info -> info.getPackageName().equals(Message.class.getPackageName()))
                .map(ClassPath.ClassInfo::load)
                .filter(type -> type.isRecord() && Message.class.isAssignableFrom(type))
                .filter(type -> !Message.NodeOnly.class.isAssignableFrom(type))
                .filter(type -> !guard.hasRule(type))
                .map(Class::getSimpleName))
        .containsExactlyInAnyOrder(
            "AccessDescription",
            "AdminResponse",
            "Announcement",
            "ClusterFenced",
            "Cut",
            "HeadPart",
            "KeyPage",
            "LogPages",
            "PointForgotten",
            "Refusal",
            "ClientTraffic",
            "DecisionStates",
            "Description",
            "FaultStatus",
            "GatewayStatus",
            "QuotaStatus",
            "LeaderResponse",
            "RoutesChanged",
            "WritesAcknowledged",
            "KeyCoverageReport",
            "StableCommit",
            "WriteLocation",
            "KeyStatus",
            "LogTime",
            "LossStatus",
            "RunsConfirmed",
            "MarkerPage",
            "CommitEntry",
            "CommitPage",
            "FoundRecords",
            "MetadataUpdate",
            "NodeStatus",
            "NumberedStatus",
            "NodeHealth",
            "GroupStates",
            "TransactionalIdResult",
            "OpenProducerResponse",
            "OpenTransactionList",
            "PollResponse",
            "Pong",
            "ProducerDescriptions",
            "ProtocolError",
            "ShardOverloaded",
            "Trace",
            "TransactionOwner",
            "TransactionStatus",
            "TransferProgress",
            "WriteOffsetsResponse",
            "WriteResponse");
  }
}
