package io.verdict.cli;

import io.verdict.client.Outcome;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.jdbc.BranchAlert;
import io.verdict.jdbc.JdbcCommitter;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.sql.XAConnection;
import javax.sql.XADataSource;
import javax.transaction.xa.XAResource;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.postgresql.xa.PGXADataSource;

/** A checkout instance on PostgreSQL, with a hook before each of its caller's XA calls. */
final class JdbcCheckout implements AutoCloseable {
  static final String TOPIC = "orders";

  /** The steps at which a fault can occur, and the XA method that follows each. */
  enum Step {
    STATEMENTS_RUN("prepare"),
    /** Only a call on another database than PostgreSQL lists the branches. */
    UNVERIFIED("recover"),
    /** The hook runs after this method instead. */
    PREPARED("prepare"),
    DECIDED("commit");

    final String nextMethodName;

    Step(String nextMethodName) {
      this.nextMethodName = nextMethodName;
    }
  }

  /** Replaces one call of the XA method. */
  interface Hook {
    Object runCall(Callable<Object> original) throws Exception;
  }

  final List<BranchAlert> alerts = new CopyOnWriteArrayList<>();
  final JdbcCommitter<String, String> committer;

  /** Its connections report another database product. */
  final JdbcCommitter<String, String> genericCommitter;

  final PGXADataSource dataSource = new PGXADataSource();
  final VerdictAdmin admin;
  private final VerdictProducer<String, String> producer;
  private final Map<Step, Hook> hooks = new ConcurrentHashMap<>();
  private final Thread caller = Thread.currentThread();

  JdbcCheckout(String servers, String url) {
    this(Map.of("bootstrap.servers", servers), Map.of(), url);
  }

  JdbcCheckout(Map<String, String> properties, Map<String, String> producerOverrides, String url) {
    Map<String, String> producerProperties = new HashMap<>(properties);
    producerProperties.putAll(producerOverrides);
    producer =
        VerdictProducer.open(producerProperties, new StringSerializer(), new StringSerializer());
    admin = VerdictAdmin.open(properties);
    dataSource.setUrl(url);
    committer = openCommitter(/* hidesProduct= */ false);
    genericCommitter = openCommitter(/* hidesProduct= */ true);
  }

  /** Arguments: bootstrap servers, JDBC URL, the step at which the process halts, an order id. */
  public static void main(String[] arguments) throws SQLException {
    try (JdbcCheckout checkout = new JdbcCheckout(arguments[0], arguments[1])) {
      checkout.addHook(
          Step.valueOf(arguments[2]),
          original -> {
            Runtime.getRuntime().halt(0);
            throw new AssertionError();
          });
      throw new AssertionError(checkout.placeOrder(arguments[3]));
    }
  }

  void addHook(Step step, Hook hook) {
    hooks.put(step, hook);
  }

  /** The row and the record have the order's id and a value that is unique to this call. */
  Outcome placeOrder(String orderId) throws SQLException {
    return (hooks.containsKey(Step.UNVERIFIED) ? genericCommitter : committer)
        .commitWork(orderId, connection -> insertOrder(connection, orderId));
  }

  static List<ProducerRecord<String, String>> insertOrder(Connection connection, String orderId)
      throws SQLException {
    String value = orderId + " " + UUID.randomUUID();
    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO orders VALUES (?)")) {
      insert.setString(1, value);
      insert.executeUpdate();
    }
    return List.of(new ProducerRecord<>(TOPIC, value));
  }

  @Override
  public void close() {
    committer.close();
    genericCommitter.close();
    producer.close();
    admin.close();
  }

  /** Has no hooks. Only with the driver's own data source does a committer reuse connections. */
  JdbcCommitter<String, String> openDirectCommitter(XADataSource source) {
    return JdbcCommitter.open(producer, admin, source, 8, alerts::add);
  }

  private JdbcCommitter<String, String> openCommitter(boolean hidesProduct) {
    XADataSource source = addHooks(XADataSource.class, dataSource, hidesProduct);
    // Both resolvers see the same branches, so one's alerts suffice.
    return JdbcCommitter.open(producer, admin, source, 8, hidesProduct ? alert -> {} : alerts::add);
  }

  private <T> T addHooks(Class<T> type, Object target, boolean hidesProduct) {
    return type.cast(
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              Callable<Object> original =
                  () -> {
                    try {
                      return method.invoke(target, arguments);
                    } catch (InvocationTargetException failure) {
                      throw (Exception) failure.getCause();
                    }
                  };
              for (Step step : hooks.keySet()) {
                if (step.nextMethodName.equals(method.getName())
                    && Thread.currentThread().equals(caller)) {
                  if (step != Step.PREPARED) {
                    return hooks.remove(step).runCall(original);
                  }
                  Object vote = original.call();
                  return hooks.remove(step).runCall(() -> vote);
                }
              }
              if (method.getName().equals("getDatabaseProductName")) {
                return "Another database";
              }
              Class<?> resultType = method.getReturnType();
              boolean leadsToProduct =
                  resultType == Connection.class || resultType == DatabaseMetaData.class;
              return resultType == XAConnection.class
                      || resultType == XAResource.class
                      || (hidesProduct && leadsToProduct)
                  ? addHooks(resultType, original.call(), hidesProduct)
                  : original.call();
            }));
  }
}
