import java.io.*;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.*;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.*;
import org.apache.kafka.common.requests.*;

/** Sends Produce version 11, as Java 3.9 does, for broker 11's partitions to broker 12. */
public class MisdirectedProducer {
  public static void main(String[] arguments) throws Exception {
    Admin admin = Admin.create(Map.of("bootstrap.servers", "127.0.0.1:" + arguments[0]));
    admin.createTopics(List.of(new NewTopic("orders", 400, (short) 1))).all().get();
    Thread.sleep(2_000);
    var topic = new TopicProduceData().setName("orders");
    admin.describeTopics(List.of("orders")).allTopicNames().get().get("orders").partitions().stream()
        .filter(partition -> partition.leader().id() == 11)
        .limit(Integer.parseInt(arguments[2]))
        .forEach(partition -> topic.partitionData().add(new PartitionProduceData().setIndex(partition.partition())
            .setRecords(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(0, new byte[1])))));
    var data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(1_000);
    data.topicData().add(topic);
    var header = new RequestHeader(ApiKeys.PRODUCE, (short) 11, "checkout", 1);
    ByteBuffer request = new ProduceRequest(data, (short) 11).serializeWithHeader(header);
    try (Socket socket = new Socket("127.0.0.1", Integer.parseInt(arguments[1]))) {
      var input = new DataInputStream(socket.getInputStream());
      var output = new DataOutputStream(socket.getOutputStream());
      for (int round = 0; round < 50; round++) {
        output.writeInt(request.remaining());
        output.write(request.array(), 0, request.remaining());
        var errors = AbstractResponse.parseResponse(ByteBuffer.wrap(input.readNBytes(input.readInt())), header).errorCounts();
        if (round % 10 == 0) {
          System.out.println(errors);
        }
        Thread.sleep(200);
      }
    } catch (IOException closed) {
      System.out.println("The broker has closed the connection");
      System.exit(0);
    }
    System.exit(10);
  }
}
