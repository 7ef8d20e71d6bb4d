import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Arguments: the bootstrap servers, the producer count and the partition count of "sink". */
class WideProducers {
  private static final int FILL_SECONDS = 20;
  private static final AtomicInteger COMMIT_COUNT = new AtomicInteger();
  private static final AtomicInteger ABORT_COUNT = new AtomicInteger();

  public static void main(String[] arguments) throws Exception {
    for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
      Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0], "transactional.id", "task-" + index,
          "batch.size", 256, "linger.ms", 200, "retry.backoff.ms", 1_000);
      var producer = new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
      new Thread(() -> runTransactions(producer, Integer.parseInt(arguments[2]))).start();
    }
    while (true) {
      Thread.sleep(10_000);
      System.out.println("wide transactions: committed=" + COMMIT_COUNT + " aborted=" + ABORT_COUNT);
    }
  }

  private static void runTransactions(KafkaProducer<byte[], byte[]> producer, int partitionCount) {
    producer.initTransactions();
    while (true) {
      producer.beginTransaction();
      try {
        for (int partition = 0; partition < partitionCount; partition++) {
          producer.send(new ProducerRecord<>("sink", partition, null, new byte[20]));
          if (partition % (partitionCount / FILL_SECONDS) == 0) {
            Thread.sleep(1_000);
          }
        }
        producer.commitTransaction();
        COMMIT_COUNT.incrementAndGet();
      } catch (KafkaException | InterruptedException failure) {
        producer.abortTransaction();
        ABORT_COUNT.incrementAndGet();
      }
    }
  }
}
