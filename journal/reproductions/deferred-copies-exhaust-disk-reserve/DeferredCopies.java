import io.verdict.client.*;
import java.util.*;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

/** Commits two large deferred transactions on a broker whose disk is almost at its reserve. */
public class DeferredCopies extends Harness {
  static final short REPLICA_COUNT = Short.parseShort(System.getenv("BROKER_COUNT"));
  static final int PARTITION_COUNT = 32;
  static final int RECORD_BYTES = 256 << 10;
  static final int RECORDS_PER_PARTITION = 56;

  public static void main(String[] arguments) {
    runTest(DeferredCopies::checkRecovery);
  }

  static VerdictProducer<String, byte[]> openProducer() throws Exception {
    return VerdictProducer.open(
        Map.of("bootstrap.servers", BOOTSTRAP_SERVERS, "transaction.timeout.ms", "600000"),
        new StringSerializer(), new ByteArraySerializer());
  }

  static String describeDisk() throws Exception {
    return runShell("echo $(df -m --output=avail \"$WORK_DIRECTORY\"/data1? | tail -n +2)") + " MiB free";
  }

  static long countReadablePartitions() throws Exception {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    IntStream.range(0, PARTITION_COUNT).forEach(index -> request.put(new TopicPartition("imports", index), OffsetSpec.latest()));
    var stable = ADMIN.listOffsets(request, new ListOffsetsOptions(IsolationLevel.READ_COMMITTED).timeoutMs(3_000)).all().get();
    long minOffset = IS_CONTROL ? RECORDS_PER_PARTITION : 2L * RECORDS_PER_PARTITION;
    return stable.values().stream().filter(result -> result.offset() >= minOffset).count();
  }

  static boolean checkRecovery() throws Exception {
    ADMIN.createTopics(List.of(new NewTopic("imports", PARTITION_COUNT, REPLICA_COUNT),
        new NewTopic("archive", 1, REPLICA_COUNT), new NewTopic("archive2", 1, REPLICA_COUNT), new NewTopic("orders", 1, REPLICA_COUNT))).all().get();
    waitForHealth();
    byte[] value = new byte[RECORD_BYTES];
    var importers = List.of(openProducer(), openProducer());
    var checkout = openProducer();
    for (int index = 0; index < 1_200; index++) {
      checkout.commitRecords("archive-" + index, List.of(new ProducerRecord<>("archive", 0, null, value)));
      checkout.commitRecords("archive2-" + index, List.of(new ProducerRecord<>("archive2", 0, null, value)));
    }

    List<Transaction> transactions = List.of(importers.get(0).beginTransaction(), importers.get(1).beginTransaction());
    for (int round = 0; round < RECORDS_PER_PARTITION; round++) {
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        importers.get(partition % 2).sendRecord(transactions.get(partition % 2), new ProducerRecord<>("imports", partition, null, value));
      }
      importers.get(0).flushTransaction(transactions.get(0));
      importers.get(1).flushTransaction(transactions.get(1));
    }
    if (!IS_CONTROL) {
      // Another producer commits behind the open transactions, which are therefore deferred.
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        checkout.commitRecords("small-" + partition, List.of(new ProducerRecord<>("imports", partition, null, new byte[1])));
      }
    }
    Thread.sleep(3_000);
    runShell("for disk in \"$WORK_DIRECTORY\"/data1?; do mount -o remount,size=$(($(df -m --output=used \"$disk\" | tail -1) + 400))m \"$disk\"; done");
    Thread.sleep(1_000);
    printLine("Before the commit: %s; %s", describeDisk(), runShell("run_verdict health || true"));
    var outcomes = IntStream.range(0, 2).mapToObj(index -> importers.get(index).commitTransactionAsync(transactions.get(index))).toList();
    for (var outcome : outcomes) {
      printLine("A transaction of 224 MiB is %s", outcome.toCompletableFuture().get().getClass().getSimpleName());
    }
    Thread.sleep(15_000);
    printLine("After 15 s: %s; %s", describeDisk(), runShell("run_verdict health || true"));

    runShell("run_verdict topic delete archive");
    printLine("Deleted the topic archive, of 300 MiB");
    boolean isDelivered = pollCondition(50, () -> countReadablePartitions() == PARTITION_COUNT);
    printLine("delivered=%s, %s", isDelivered, describeDisk());
    runShell("run_verdict topic delete archive2");
    printLine("Deleted the topic archive2, of 300 MiB");
    boolean isRecovered = isDelivered && pollCondition(50, () ->
        checkout.commitRecords("order-1", List.of(new ProducerRecord<>("orders", 0, null, new byte[1])))
            .getClass().getSimpleName().equals("Committed")
        && countReadablePartitions() == PARTITION_COUNT);
    printLine("%s", runShell("run_verdict health || true"));
    System.out.println("Expected: the broker serves the committed transactions after the first deletion, and accepts commits after the second");
    System.out.printf("Observed: recovered=%s, %s%n", isRecovered, describeDisk());
    return isRecovered;
  }
}
