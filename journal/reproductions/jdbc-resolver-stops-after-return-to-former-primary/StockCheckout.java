import io.verdict.client.Outcome;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.jdbc.JdbcCommitter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.postgresql.xa.PGXADataSource;

/** Places order-N once the file order-N.request exists. Each order updates the stock row. Arguments: servers, JDBC URL, first N. */
public class StockCheckout {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0]);
    PGXADataSource database = new PGXADataSource();
    database.setUrl(arguments[1]);
    var producer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
    var committer = JdbcCommitter.open(producer, VerdictAdmin.open(properties), database, 1, alert -> System.out.println("ALERT " + alert));
    System.out.println("PID " + ProcessHandle.current().pid());
    for (int index = Integer.parseInt(arguments[2]); ; index++) {
      String orderId = "order-" + index;
      while (!Files.exists(Path.of(orderId + ".request"))) {
        Thread.sleep(20);
      }
      for (boolean isCommitted = false; !isCommitted; Thread.sleep(500)) {
        try {
          Outcome outcome = committer.commitWork(orderId, connection -> {
            try (Statement statement = connection.createStatement()) {
              statement.execute("SET LOCAL lock_timeout = '2s'; UPDATE stock SET item_count = item_count - 1");
              statement.execute("INSERT INTO orders VALUES ('" + orderId + "')");
            }
            return List.of(new ProducerRecord<>("orders", orderId, orderId));
          });
          System.out.println(orderId + " " + outcome.getClass().getSimpleName());
          isCommitted = outcome instanceof io.verdict.client.Committed;
        } catch (SQLException failure) {
          System.out.println(orderId + " failed: " + failure.getMessage().lines().findFirst().orElse(""));
        }
      }
    }
  }
}
