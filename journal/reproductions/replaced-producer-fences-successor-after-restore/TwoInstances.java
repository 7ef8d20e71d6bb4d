import io.verdict.client.*;
import java.nio.file.*;
import java.util.*;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Arguments: the bootstrap servers, the directory for the step files, and 1 to open the successor before the backup. */
public class TwoInstances {
  static VerdictProducer<String, String> openProducer(String servers) {
    return VerdictProducer.open(Map.of("bootstrap.servers", servers, "transactional.id", "checkout"), new StringSerializer(), new StringSerializer());
  }

  static void waitForStep(String directory, String step) throws Exception {
    Files.writeString(Path.of(directory, step + ".ready"), "");
    while (!Files.exists(Path.of(directory, step + ".done"))) Thread.sleep(20);
  }

  static List<String> commitTransactions(VerdictProducer<String, String> producer, String name) throws Exception {
    List<String> results = new ArrayList<>();
    for (int index = 0; index < 3; index++, Thread.sleep(500)) {
      try {
        Transaction transaction = producer.beginTransaction();
        producer.sendRecord(transaction, new ProducerRecord<>("orders", name));
        results.add(producer.commitTransaction(transaction).getClass().getSimpleName());
      } catch (RefusedException refusal) {
        results.add("refused:" + refusal.getReason());
      }
    }
    return results;
  }

  public static void main(String[] arguments) throws Exception {
    var predecessor = openProducer(arguments[0]);
    var successor = arguments[2].equals("1") ? openProducer(arguments[0]) : null;
    waitForStep(arguments[1], "backup");
    if (successor == null) successor = openProducer(arguments[0]);
    System.out.println("Successor before the restore: " + commitTransactions(successor, "successor"));
    waitForStep(arguments[1], "restore");
    List<String> results = commitTransactions(predecessor, "predecessor");
    System.out.println("Predecessor after the restore: " + results);
    System.out.println("Successor after the restore: " + commitTransactions(successor, "successor"));
    System.exit(results.contains("Committed") ? 10 : 0);
  }
}
