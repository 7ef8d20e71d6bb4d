import io.verdict.client.Outcome;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.jdbc.JdbcCommitter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import javax.sql.XAConnection;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.postgresql.xa.PGXADataSource;

/** Commits three orders. Arguments: servers, JDBC URL, and the statement that initializes each connection. */
public class TenantCheckout {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> properties = Map.of("bootstrap.servers", arguments[0]);
    PGXADataSource database = new PGXADataSource() {
      @Override
      public XAConnection getXAConnection() throws SQLException {
        XAConnection xaConnection = super.getXAConnection();
        try (Connection connection = xaConnection.getConnection()) {
          runSql(connection, arguments[2]);
        }
        return xaConnection;
      }
    };
    database.setUrl(arguments[1]);
    try (var producer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
        var admin = VerdictAdmin.open(properties);
        var committer = JdbcCommitter.open(producer, admin, database, 4, System.out::println)) {
      for (String orderId : List.of("order-1", "order-2", "order-3")) {
        Outcome outcome = committer.commitWork(orderId, connection -> {
          runSql(connection, "INSERT INTO orders (id) VALUES ('" + orderId + "')");
          return List.of(new ProducerRecord<>("orders", orderId, orderId));
        });
        System.out.println(orderId + " " + outcome.getClass().getSimpleName());
      }
    }
  }

  private static void runSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
