package io.verdict.protocol.security;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

class TlsContextTest {
  private static final String PASSWORD = "password";

  @Test
  void warnsOnceForEachDeletionOfAStore(@TempDir Path directory) throws Exception {
    Path storeFile = directory.resolve("truststore.p12");
    writeEmptyStore(storeFile);
    TlsContext context =
        new TlsContext(
            Map.of(
                "ssl.truststore.location",
                storeFile.toString(),
                "ssl.truststore.type",
                "PKCS12",
                "ssl.truststore.password",
                PASSWORD));
    Logger rootLogger = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    appender.start();
    Level previousLevel = rootLogger.getLevel();
    rootLogger.setLevel(Level.WARN);
    rootLogger.addAppender(appender);
    try {
      for (int deletionCount = 0; deletionCount < 2; deletionCount++) {
        Files.delete(storeFile);
        context.reloadChangedStores();
        context.reloadChangedStores();
        writeEmptyStore(storeFile);
        context.reloadChangedStores();
      }
    } finally {
      rootLogger.detachAppender(appender);
      rootLogger.setLevel(previousLevel);
    }

    assertThat(appender.list)
        .filteredOn(event -> event.getFormattedMessage().contains(storeFile.toString()))
        .extracting(ILoggingEvent::getLevel)
        .containsExactly(Level.WARN, Level.WARN);
  }

  private static void writeEmptyStore(Path file) throws Exception {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    try (OutputStream output = Files.newOutputStream(file)) {
      store.store(output, PASSWORD.toCharArray());
    }
  }
}
