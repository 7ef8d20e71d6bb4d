package io.verdict.example;

import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.jdbc.JdbcCommitter;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.postgresql.xa.PGXADataSource;

/** One checkout instance. It keeps no state: the order id is the idempotency key. */
public record CheckoutService(JdbcCommitter<String, String> committer) {
  private static final int CONNECTION_COUNT = 20;

  /** Arguments: bootstrap servers, JDBC URL, port. */
  public static void main(String[] arguments) throws IOException {
    Map<String, String> properties = Map.of("bootstrap.servers", arguments[0]);
    PGXADataSource database = new PGXADataSource();
    database.setUrl(arguments[1]);
    CheckoutService service =
        new CheckoutService(
            JdbcCommitter.open(
                VerdictProducer.open(properties, new StringSerializer(), new StringSerializer()),
                VerdictAdmin.open(properties),
                database,
                CONNECTION_COUNT,
                alert -> System.err.println("An operator must settle " + alert)));
    Http.startServer(Integer.parseInt(arguments[2]), service::commitOrder);
  }

  private int commitOrder(String orderId) {
    try {
      return committer
          .commitWork("order:" + orderId, connection -> insertOrder(connection, orderId))
          .match(committed -> Http.OK, aborted -> Http.CANCELLED, unknown -> Http.PENDING);
    } catch (SQLException failure) {
      return Http.PENDING; // Another instance may still commit the order.
    }
  }

  private static List<ProducerRecord<String, String>> insertOrder(
      Connection connection, String orderId) throws SQLException {
    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO orders VALUES (?)")) {
      insert.setString(1, orderId);
      insert.executeUpdate();
    }
    return List.of(
        new ProducerRecord<>("orders", orderId, "1 x sku-7"),
        new ProducerRecord<>("stock", "sku-7", "-1"),
        new ProducerRecord<>("audit", orderId, "checkout"));
  }
}
