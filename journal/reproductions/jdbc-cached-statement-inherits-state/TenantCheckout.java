import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.jdbc.JdbcCommitter;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.postgresql.xa.PGXADataSource;

/** Six calls run in Tokyo's time zone, and a seventh in UTC. Arguments: servers, JDBC URL, the first six calls' zone. */
public class TenantCheckout {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0]);
    PGXADataSource database = new PGXADataSource();
    database.setUrl(arguments[1]);
    try (var producer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
        var admin = VerdictAdmin.open(properties);
        var committer = JdbcCommitter.open(producer, admin, database, 1, alert -> System.out.println("ALERT " + alert))) {
      for (int index = 1; index <= 7; index++) {
        commitOrder(committer, "order-" + index, index <= 6 ? arguments[2] : "UTC");
      }
    }
  }

  static void commitOrder(JdbcCommitter<String, String> committer, String orderId, String zone) throws SQLException {
    var outcome = committer.commitWork(orderId, connection -> {
      try (var setting = connection.createStatement();
          var insertion = connection.prepareStatement("INSERT INTO orders VALUES (?, '2027-02-01 00:00')")) {
        setting.execute("SET LOCAL TIME ZONE '" + zone + "'");
        insertion.setString(1, orderId);
        insertion.execute();
      }
      return List.of(new ProducerRecord<>("orders", orderId, orderId));
    });
    System.out.println(orderId + " " + outcome.getClass().getSimpleName());
  }
}
