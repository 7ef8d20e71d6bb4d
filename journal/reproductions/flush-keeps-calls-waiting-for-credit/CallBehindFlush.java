import io.verdict.client.*;
import java.util.*;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.quota.*;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Arguments: the bootstrap servers, and 1 to write the large records with commitRecords instead of flushes. */
public class CallBehindFlush {
  public static void main(String[] arguments) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
      admin.alterClientQuotas(List.of(new ClientQuotaAlteration(
          new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "shop")),
          List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 100_000.0))))).all().get();
    }
    Thread.sleep(1_000);
    var producer = VerdictProducer.open(
        Map.of("bootstrap.servers", arguments[0], "client.id", "shop"), new ByteArraySerializer(), new ByteArraySerializer());
    Thread.sleep(3_000);
    Transaction transaction = producer.beginTransaction();
    for (int index = 0; index < 5; index++) {
      var record = new ProducerRecord<byte[], byte[]>("imports", new byte[index == 0 ? 1_000_000 : 200_000]);
      if (arguments[1].equals("1")) {
        producer.commitRecordsAsync("import-" + index, List.of(record));
      } else {
        producer.sendRecord(transaction, record);
        producer.flushTransactionAsync(transaction);
      }
    }
    long startNanos = System.nanoTime();
    Outcome outcome = producer.commitRecords("order", List.of(new ProducerRecord<>("orders", new byte[1])));
    long durationMillis = (System.nanoTime() - startNanos) / 1_000_000;
    System.out.println("Expected: a commit or OVERLOADED within 5,000 ms");
    System.out.println("Observed: after " + durationMillis + " ms, " + outcome);
    System.exit(durationMillis > 6_000 ? 3 : 0);
  }
}
