import io.verdict.client.Outcome;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.jdbc.JdbcCommitter;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.postgresql.xa.PGXADataSource;

/** Commits one order, and ends after 3 s. Arguments: servers, JDBC URL, order id. */
public class ShortCheckout {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0]);
    PGXADataSource database = new PGXADataSource();
    database.setUrl(arguments[1]);
    String orderId = arguments[2];
    try (var producer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
        var admin = VerdictAdmin.open(properties);
        var committer = JdbcCommitter.open(producer, admin, database, 1, alert -> System.out.println("ALERT " + alert))) {
      Outcome outcome = committer.commitWork(orderId, connection -> {
        try (Statement statement = connection.createStatement()) {
          statement.execute("INSERT INTO orders VALUES ('" + orderId + "')");
        }
        return List.of(new ProducerRecord<>("orders", orderId, orderId));
      });
      System.out.println(orderId + " " + outcome.getClass().getSimpleName());
      Thread.sleep(3_000);
    }
  }
}
