import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.jdbc.JdbcCommitter;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.postgresql.xa.PGXADataSource;

/** Arguments: servers, JDBC URL, and one ORDER_ID:SETUP_SQL for each call. */
public class TenantCheckout {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0]);
    PGXADataSource database = new PGXADataSource();
    database.setUrl(arguments[1]);
    try (var producer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
        var admin = VerdictAdmin.open(properties);
        var committer = JdbcCommitter.open(producer, admin, database, 4, System.out::println)) {
      for (int index = 2; index < arguments.length; index++) {
        String[] call = arguments[index].split(":");
        try {
          System.out.println(call[0] + " " + committer.commitWork(call[0], connection -> {
            try (Statement setup = connection.createStatement();
                PreparedStatement insert = connection.prepareStatement("INSERT INTO orders (id, labels) VALUES (?, ?)")) {
              setup.execute(call[1]);
              insert.setString(1, call[0]);
              insert.setArray(2, connection.createArrayOf("label", new String[] {"gift"}));
              insert.executeUpdate();
            }
            return List.of(new ProducerRecord<>("orders", call[0], call[0]));
          }).getClass().getSimpleName());
        } catch (SQLException failure) {
          System.out.println(call[0] + " failed: " + failure.getMessage().lines().findFirst().orElse(""));
        }
      }
    }
  }
}
