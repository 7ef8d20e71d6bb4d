package io.verdict.server.kafka.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.verdict.server.runtime.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProduceSplitterTest {
  private static final short VERSION = 7;
  private static final RequestHeader HEADER =
      new RequestHeader(ApiKeys.PRODUCE, VERSION, "kafkajs", 5);
  private static final int PARTITION_COUNT = 10;
  private static final MemoryRecords BATCH =
      MemoryRecords.readableRecords(ByteBuffer.allocate(1 << 20));

  private final MemoryBudget budget = new MemoryBudget(1 << 20, null);
  private final ProduceSplitter splitter = new ProduceSplitter(budget, budget);

  @ParameterizedTest
  @ValueSource(ints = {1, 65_536, 1 << 30})
  void yieldsARequestForEachPartition(int chunkBytes) {
    List<ProduceRequestData> parts = splitFrame(createFrame(/* acks= */ -1), chunkBytes);

    assertThat(splitter.isSplitting()).isFalse();
    assertThat(parts).hasSize(2 * PARTITION_COUNT);
    for (int index = 0; index < parts.size(); index++) {
      ProduceRequestData expected = createRequest(/* acks= */ -1);
      expected
          .topicData()
          .add(
              new TopicProduceData()
                  .setName("topic" + index / PARTITION_COUNT)
                  .setPartitionData(List.of(createPartition(index % PARTITION_COUNT))));
      assertThat(parts.get(index)).isEqualTo(expected);
    }
  }

  @Test
  void answersOnceWithTheResultOfEveryPart() {
    int partCount = splitFrame(createFrame(/* acks= */ -1), 65_536).size();

    for (int index = 1; index < partCount; index++) {
      Errors error = index == 3 ? Errors.NOT_LEADER_OR_FOLLOWER : Errors.NONE;
      assertThat(splitter.mergeResponse(createResponse(error))).isNull();
    }
    ByteBuffer merged = splitter.mergeResponse(createResponse(Errors.NONE));

    assertThat(AbstractResponse.parseResponse(merged, HEADER).errorCounts())
        .containsEntry(Errors.NONE, partCount - 1)
        .containsEntry(Errors.NOT_LEADER_OR_FOLLOWER, 1);
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void awaitsNoResponseWithoutAcks() {
    splitFrame(createFrame(/* acks= */ 0), 65_536);
    ByteBuffer laterResponse = createResponse(Errors.NONE);

    assertThat(splitter.mergeResponse(laterResponse)).isSameAs(laterResponse);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void refusesAWrongLength(int excessBytes) {
    ByteBuf frame = createFrame(/* acks= */ -1);
    frame.setInt(0, frame.getInt(0) + excessBytes);

    assertThatThrownBy(() -> splitFrame(frame, 65_536))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("length");
  }

  private List<ProduceRequestData> splitFrame(ByteBuf frame, int chunkBytes) {
    List<ProduceRequestData> parts = new ArrayList<>();
    int endIndex = frame.writerIndex();
    splitter.startFrame(frame.writerIndex(ProduceSplitter.FRAME_START_BYTES));
    while (frame.writerIndex() < endIndex) {
      frame.writerIndex(Math.min(endIndex, frame.writerIndex() + chunkBytes));
      for (ByteBuf part = splitter.readPart(frame); part != null; part = splitter.readPart(frame)) {
        ByteBuffer request = part.nioBuffer();
        assertThat(RequestHeader.parse(request)).isEqualTo(HEADER);
        parts.add(new ProduceRequestData(new ByteBufferAccessor(request), VERSION));
      }
    }
    return parts;
  }

  private static ByteBuf createFrame(int acks) {
    ProduceRequestData data = createRequest(acks);
    for (String name : List.of("topic0", "topic1")) {
      data.topicData()
          .add(
              new TopicProduceData()
                  .setName(name)
                  .setPartitionData(
                      IntStream.range(0, PARTITION_COUNT)
                          .mapToObj(ProduceSplitterTest::createPartition)
                          .toList()));
    }
    ByteBuffer request =
        RequestUtils.serialize(HEADER.data(), HEADER.headerVersion(), data, VERSION);
    return Unpooled.buffer().writeInt(request.remaining()).writeBytes(request);
  }

  private static ProduceRequestData createRequest(int acks) {
    return new ProduceRequestData().setAcks((short) acks).setTimeoutMs(30_000);
  }

  private static PartitionProduceData createPartition(int index) {
    return new PartitionProduceData().setIndex(index).setRecords(BATCH);
  }

  private static ByteBuffer createResponse(Errors error) {
    ProduceResponseData data = new ProduceResponseData();
    data.responses()
        .add(
            new TopicProduceResponse()
                .setName("topic0")
                .setPartitionResponses(
                    List.of(new PartitionProduceResponse().setErrorCode(error.code()))));
    return RequestUtils.serialize(HEADER.toResponseHeader().data(), (short) 0, data, VERSION);
  }
}
