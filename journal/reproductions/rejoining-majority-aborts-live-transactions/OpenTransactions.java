import io.verdict.client.Aborted;
import io.verdict.client.Outcome;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Arguments: the bootstrap servers, and 1 to drop no packets. */
public class OpenTransactions {
  private static final int PRODUCER_COUNT = 18;

  public static void main(String[] arguments) throws Exception {
    List<VerdictProducer<String, String>> producers = new ArrayList<>();
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      producers.add(VerdictProducer.open(Map.of("bootstrap.servers", arguments[0]), new StringSerializer(), new StringSerializer()));
    }
    int lostCount = 0;
    for (int outageMillis : new int[] {3_200, 3_600, 4_000, 5_000, 5_700, 6_400, 7_000}) {
      List<Transaction> transactions = new ArrayList<>();
      for (var producer : producers) {
        Transaction transaction = producer.beginTransaction();
        producer.sendRecord(transaction, new ProducerRecord<>("orders", transactions.size(), null, "order"));
        producer.flushTransactionAsync(transaction).get();
        transactions.add(transaction);
      }
      Thread.sleep(1_000);
      if (!arguments[1].equals("1")) {
        runNft("add rule inet outage input ct mark 1 drop");
      }
      Thread.sleep(outageMillis);
      runNft("flush chain inet outage input");
      Thread.sleep(6_000);
      Map<String, Integer> countsByResult = new TreeMap<>();
      for (int index = 0; index < PRODUCER_COUNT; index++) {
        Outcome outcome = producers.get(index).commitTransaction(transactions.get(index));
        countsByResult.merge(outcome instanceof Aborted aborted ? aborted.reason().name() : outcome.getClass().getSimpleName(), 1, Integer::sum);
      }
      System.out.println("After " + outageMillis + " ms: " + countsByResult);
      lostCount += countsByResult.getOrDefault("PRODUCER_LOST", 0);
    }
    System.out.println("Observed: " + lostCount + " transactions of running producers were aborted as PRODUCER_LOST");
    System.exit(0);
  }

  private static void runNft(String command) throws Exception {
    if (new ProcessBuilder("nft", command).inheritIO().start().waitFor() != 0) {
      System.exit(2);
    }
  }
}
