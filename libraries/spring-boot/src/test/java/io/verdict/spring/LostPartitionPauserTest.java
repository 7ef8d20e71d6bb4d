package io.verdict.spring;

import static io.verdict.spring.ListenerFixture.LISTENER_ID;
import static io.verdict.spring.ListenerFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.listener.MessageListenerContainer;

class LostPartitionPauserTest {
  private final ListenerFixture fixture = new ListenerFixture();
  private final List<String> callbackNames = new CopyOnWriteArrayList<>();
  private final ConsumerRebalanceListener applicationListener =
      new ConsumerRebalanceListener() {
        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
          callbackNames.add("revoked");
        }

        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
          callbackNames.add("assigned");
        }

        @Override
        public void onPartitionsLost(Collection<TopicPartition> partitions) {
          callbackNames.add("lost");
        }
      };

  static class IdleListener {
    @KafkaListener(id = LISTENER_ID, topics = TOPIC)
    void processRecord(ConsumerRecord<?, ?> record) {}
  }

  @BeforeEach
  void configureListener() {
    fixture.enableTransactions();
    fixture.context.registerBean(IdleListener.class);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void commitsNoPrefetchedRecordOfALostPartition() throws InterruptedException {
    fixture.factory.getContainerProperties().setConsumerRebalanceListener(applicationListener);
    fixture.losesPartition = true;

    fixture.startContext();
    fixture.waitForInputEnd();

    assertThat(fixture.transactionOffsets).isEmpty();
    assertThat(callbackNames).containsExactly("assigned", "lost", "revoked");
  }

  @ParameterizedTest
  @CsvSource({"consumer, 0", "classic, 3"})
  void stopsAContainerWhoseRebalanceListenerWasReplacedOnlyWithTheConsumerProtocol(
      String protocol, int expectedCommitCount) throws InterruptedException {
    fixture.consumerProperties.put("group.protocol", protocol);
    fixture.factory.setAutoStartup(false);
    fixture.startContext();
    MessageListenerContainer container = fixture.getContainer();
    container.getContainerProperties().setConsumerRebalanceListener(applicationListener);

    container.start();
    fixture.waitForInputEnd();

    assertThat(fixture.transactionOffsets).hasSize(expectedCommitCount);
  }
}
