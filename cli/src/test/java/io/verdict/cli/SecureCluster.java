package io.verdict.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.cli.TestCluster.CommandResult;
import io.verdict.client.ToolRequests;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.message.ControllerMessage.AccessDescription;
import io.verdict.protocol.message.ControllerMessage.DescribeAccess;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.awaitility.Awaitility;

/** A SASL_SSL cluster whose super user is the certificate {@code admin}. */
public record SecureCluster(TestCluster cluster, Path directory) implements AutoCloseable {
  static final String STORE_PASSWORD = "store-secret-7431";
  static final String USER_PASSWORD = "user-secret-9152";

  static SecureCluster startCluster(Path directory, int controllerCount, int brokerCount)
      throws IOException, GeneralSecurityException, InterruptedException {
    Map<String, String> settings = createNodeSettings(directory);
    settings.put("event.loop.count", "2");
    return new SecureCluster(
        TestCluster.startCluster(controllerCount, brokerCount, settings), directory);
  }

  /** Creates the certificates in {@code directory}, and returns a node's security settings. */
  public static Map<String, String> createNodeSettings(Path directory)
      throws IOException, GeneralSecurityException, InterruptedException {
    createStores(directory);
    Map<String, String> settings = createStoreProperties(directory, "node");
    settings.put("security.protocol", "SASL_SSL");
    settings.put("ssl.principal.mapping.rules", "RULE:^CN=(.*)$/$1/");
    settings.put("node.principals", "User:node");
    settings.put("super.users", "User:admin");
    return settings;
  }

  /** Creates certificates in {@code directory}; nodes trust all of them but {@code untrusted}. */
  static void createStores(Path directory)
      throws IOException, GeneralSecurityException, InterruptedException {
    KeyStore trustStore = KeyStore.getInstance("PKCS12");
    trustStore.load(null, null);
    for (String name : List.of("node", "admin", "reader", "untrusted")) {
      Path file = directory.resolve(name + ".p12");
      // The untrusted certificate has the subject of the super user.
      generateKeyPair(file, name.equals("untrusted") ? "admin" : name);
      if (!name.equals("untrusted")) {
        trustStore.setCertificateEntry(
            name,
            KeyStore.getInstance(file.toFile(), STORE_PASSWORD.toCharArray())
                .getCertificate("key"));
      }
    }
    try (OutputStream output = Files.newOutputStream(directory.resolve("trust.p12"))) {
      trustStore.store(output, STORE_PASSWORD.toCharArray());
    }
  }

  Map<String, Object> createCertificateProperties(String name) {
    Map<String, Object> properties = cluster.createClientProperties();
    properties.putAll(createStoreProperties(directory, name));
    properties.put("security.protocol", "SSL");
    return properties;
  }

  Map<String, Object> createScramProperties(String user, String password) {
    Map<String, Object> properties = createCertificateProperties("admin");
    properties.keySet().removeIf(key -> key.startsWith("ssl.keystore"));
    properties.put("security.protocol", "SASL_SSL");
    properties.put("sasl.mechanism", "SCRAM-SHA-512");
    properties.put(
        "sasl.jaas.config",
        "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%s\" password=\"%s\";"
            .formatted(user, password));
    return properties;
  }

  /** Creates a user with an ACL per element of {@code aclOptions}, and returns its properties. */
  Map<String, Object> createUser(String name, String... aclOptions) throws IOException {
    Path passwordFile = Files.writeString(directory.resolve("password"), USER_PASSWORD + "\r\n");
    runAdminCommand("user set " + name + " --password-file " + passwordFile);
    for (String options : aclOptions) {
      runAdminCommand("acl add --principal User:" + name + " " + options);
    }
    waitForMetadata();
    return createScramProperties(name, USER_PASSWORD);
  }

  /** Runs a space-separated command as the super user, and returns its output. */
  String runAdminCommand(String command) throws IOException {
    CommandResult result = runCommand(createCertificateProperties("admin"), command);
    assertThat(result.exitCode()).as(result.error()).isZero();
    return result.output();
  }

  CommandResult runCommand(Map<String, Object> properties, String command) throws IOException {
    Path file =
        Files.write(
            directory.resolve("client.properties"),
            properties.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + entry.getValue())
                .toList());
    return TestCluster.runCommand((command + " --command-config " + file).split(" ", -1));
  }

  /** Waits until both loops of every node have applied the latest ACLs and users. */
  void waitForMetadata() {
    AccessDescription expected;
    try (VerdictAdmin admin = VerdictAdmin.open(createCertificateProperties("admin"))) {
      expected = new ToolRequests(admin).describeAccess();
    }
    for (LocalNode node : cluster.processes().nodes()) {
      for (int loopIndex = 0; loopIndex < 2; loopIndex++) {
        try (RawNativeClient client =
            new RawNativeClient(
                node.config().listener(), loopIndex, createCertificateProperties("admin"), null)) {
          Awaitility.await()
              .pollDelay(Duration.ZERO)
              .until(
                  () ->
                      client
                          .exchangeRequest(
                              new DescribeAccess(expected.requestId(), 1), AccessDescription.class)
                          .equals(expected));
        }
      }
    }
  }

  /** Returns a factory of sockets that trust the nodes and present no certificate. */
  SocketFactory createTrustingSocketFactory() throws IOException {
    try {
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(
          KeyStore.getInstance(
              directory.resolve("trust.p12").toFile(), STORE_PASSWORD.toCharArray()));
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException exception) {
      throw new IOException(exception);
    }
  }

  /** Asserts that every node still runs and has logged no password, and closes in any case. */
  void checkNodesAndClose() throws IOException {
    try {
      for (LocalNode node : cluster().processes().nodes()) {
        node.checkRunning();
        assertThat(node.getLogFile())
            .content()
            .doesNotContain(STORE_PASSWORD, USER_PASSWORD, "wrong-password");
      }
    } finally {
      close();
    }
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }

  private static Map<String, String> createStoreProperties(Path directory, String name) {
    return new HashMap<>(
        Map.of(
            "ssl.keystore.location",
            directory.resolve(name + ".p12").toString(),
            "ssl.keystore.type",
            "PKCS12",
            "ssl.keystore.password",
            STORE_PASSWORD,
            "ssl.truststore.location",
            directory.resolve("trust.p12").toString(),
            "ssl.truststore.type",
            "PKCS12",
            "ssl.truststore.password",
            STORE_PASSWORD));
  }

  private static void generateKeyPair(Path file, String commonName)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-alias",
                "key",
                "-keyalg",
                "EC",
                "-dname",
                "CN=" + commonName,
                "-ext",
                "san=ip:127.0.0.1",
                "-keystore",
                file.toString(),
                "-storepass",
                STORE_PASSWORD)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
