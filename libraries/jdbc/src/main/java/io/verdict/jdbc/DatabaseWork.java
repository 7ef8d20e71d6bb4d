package io.verdict.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;

/** The statements and the records of one {@link JdbcCommitter#commitWork} call. */
@FunctionalInterface
public interface DatabaseWork<K, V> {
  /**
   * Runs the statements, and returns the records that commit with them. It must not commit, roll
   * back or keep {@code connection}. An exception rolls the statements back.
   */
  List<ProducerRecord<K, V>> runStatements(Connection connection) throws SQLException;
}
