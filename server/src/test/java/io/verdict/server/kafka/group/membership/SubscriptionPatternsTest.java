package io.verdict.server.kafka.group.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.InvalidRegularExpression;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.api.Test;

class SubscriptionPatternsTest {
  private static final List<String> TOKENS =
      List.of(
          ("( ( ) ) ) (?: (?i) (?P<n> [ [^ ] ] [:alpha:] [: :] - A ^ $ . a b | * + ? \\ \\Q \\E"
                  + " \\d \\b \\pL \\p{L} \\x{41} \\x41 \\101 { } {9} {9} {2,9} {9,} {0,} {0} {09}")
              .split(" ", -1));

  private final SubscriptionPatterns patterns = new SubscriptionPatterns();

  @Test
  void neverUnderestimatesProgramSize() {
    Random random = new Random(1);
    int validCount = 0;
    for (int attempt = 0; attempt < 300_000; attempt++) {
      String pattern =
          random
              .ints(random.nextInt(14), 0, TOKENS.size())
              .mapToObj(TOKENS::get)
              .collect(Collectors.joining());
      long estimate = PatternValidator.estimateProgramSize(pattern);
      int size = estimate > PatternValidator.MAX_PROGRAM_SIZE ? 0 : computeProgramSize(pattern);
      assertThat(estimate).as(pattern).isGreaterThanOrEqualTo(size);
      validCount += size > 0 ? 1 : 0;
    }
    assertThat(validCount).isGreaterThan(30_000);
  }

  @Test
  void matchesLargestAdmittedPatterns() {
    for (String pattern :
        List.of(
            ".?".repeat(512), "(?:^|$){1,200}.*", "^{1000}^{1000}^{480}.*", ".{0,1000}.{0,240}")) {
      assertThat(PatternValidator.findDefect(pattern)).isNull();
      assertThat(Pattern.matches(pattern, "orders")).isTrue();
    }
    assertThat(PatternValidator.findDefect("[" + "a".repeat(1_022) + "]")).isNull();
    assertThat(PatternValidator.findDefect("[".repeat(1_024))).isNull();
  }

  @Test
  void removesStoredUnsafePatternAndReportsItToItsMember() {
    assertThat(patterns.trackRecord(createMember("member", "((.?){1000}){100}")))
        .isEqualTo(createMember("member", ""));

    assertThatThrownBy(() -> patterns.admitHeartbeat(createHeartbeat()))
        .isInstanceOf(InvalidRegularExpression.class);
    patterns.admitHeartbeat(createHeartbeat().setSubscribedTopicRegex("ord.*"));
    patterns.admitHeartbeat(createHeartbeat().setMemberEpoch(-1));
  }

  @Test
  void limitsDistinctPatternsOfGroup() {
    for (int index = 0; index < 200; index++) {
      patterns.trackRecord(createMember("member" + index, "topic" + index % 100));
    }

    patterns.admitHeartbeat(createHeartbeat().setSubscribedTopicRegex("topic7"));
    assertThatThrownBy(
            () -> patterns.admitHeartbeat(createHeartbeat().setSubscribedTopicRegex("a")))
        .hasMessageContaining("100 distinct");
  }

  private static int computeProgramSize(String pattern) {
    try {
      return Pattern.compile(pattern).programSize();
    } catch (PatternSyntaxException e) {
      return 0;
    }
  }

  private static ConsumerGroupHeartbeatRequestData createHeartbeat() {
    return new ConsumerGroupHeartbeatRequestData()
        .setGroupId("group")
        .setMemberId("member")
        .setMemberEpoch(1);
  }

  private static CoordinatorRecord createMember(String memberId, String pattern) {
    return CoordinatorRecord.record(
        new ConsumerGroupMemberMetadataKey().setGroupId("group").setMemberId(memberId),
        new ApiMessageAndVersion(
            new ConsumerGroupMemberMetadataValue().setSubscribedTopicRegex(pattern), (short) 0));
  }
}
