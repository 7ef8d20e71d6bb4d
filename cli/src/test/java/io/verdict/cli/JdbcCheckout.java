package io.verdict.cli;

import io.verdict.client.Outcome;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.jdbc.BranchAlert;
import io.verdict.jdbc.JdbcCommitter;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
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
    /** Only a checkout that has closed its connection lists the branches. */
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
  final VerdictAdmin admin;
  private final VerdictProducer<String, String> producer;
  private final Map<Step, Hook> hooks = new ConcurrentHashMap<>();
  private final Thread caller = Thread.currentThread();

  JdbcCheckout(String servers, String url) {
    Map<String, String> properties = Map.of("bootstrap.servers", servers);
    producer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
    admin = VerdictAdmin.open(properties);
    PGXADataSource dataSource = new PGXADataSource();
    dataSource.setUrl(url);
    committer =
        JdbcCommitter.open(
            producer, admin, addHooks(XADataSource.class, dataSource), 8, alerts::add);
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
    return committer.commitWork(
        orderId,
        connection -> {
          List<ProducerRecord<String, String>> records = insertOrder(connection, orderId);
          if (hooks.containsKey(Step.UNVERIFIED)) {
            connection.close();
          }
          return records;
        });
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
    producer.close();
    admin.close();
  }

  private <T> T addHooks(Class<T> type, Object target) {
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
              Class<?> resultType = method.getReturnType();
              return resultType == XAConnection.class || resultType == XAResource.class
                  ? addHooks(resultType, original.call())
                  : original.call();
            }));
  }
}
