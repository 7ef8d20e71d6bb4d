import io.verdict.client.*;
import java.time.Duration;
import java.util.*;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** In each round, ten open transactions on 200 partitions precede a commit that must be read within 5 s. */
public class SlowTransactions {
  static List<ProducerRecord<String, String>> createRecords(String value) {
    return IntStream.range(0, 200).mapToObj(index -> new ProducerRecord<>("orders", index, "key", value)).toList();
  }

  public static void main(String[] arguments) throws Exception {
    Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0], "transaction.timeout.ms", 60_000);
    var slowProducer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
    var fastProducer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
    var consumer = new KafkaConsumer<>(Map.of("bootstrap.servers", arguments[0], "auto.offset.reset", "earliest"), new StringDeserializer(), new StringDeserializer());
    consumer.assign(IntStream.range(0, 200).mapToObj(index -> new TopicPartition("orders", index)).toList());
    for (int round = 0; round < Integer.parseInt(arguments[1]); round++) {
      List<Transaction> transactions = new ArrayList<>();
      for (int index = 0; index < 10; index++) {
        Transaction transaction = slowProducer.beginTransaction();
        createRecords("slow").forEach(record -> slowProducer.sendRecord(transaction, record));
        slowProducer.flushTransaction(transaction);
        transactions.add(transaction);
      }
      fastProducer.commitRecords("round" + round, createRecords("fast"));
      long startMillis = System.currentTimeMillis();
      int recordCount = 0;
      while (recordCount < 200 && System.currentTimeMillis() < startMillis + 5_000) {
        recordCount += consumer.poll(Duration.ofMillis(50)).count();
      }
      System.out.printf("Round %d: %d of 200 records after %d ms%n", round, recordCount, System.currentTimeMillis() - startMillis);
      if (recordCount < 200) {
        System.exit(10);
      }
      transactions.forEach(slowProducer::abortTransaction);
      Thread.sleep(500);
    }
    System.exit(0);
  }
}
