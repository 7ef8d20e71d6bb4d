package io.verdict.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.Key;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** A self-signed certificate and a private key. */
public record TestCertificate(Key key, Certificate certificate) {
  public static final String NODE_OPTIONS = "-dname CN=node -ext san=ip:127.0.0.1";

  private static final String PASSWORD = "password";
  private static final AtomicLong MODIFICATION_MILLIS = new AtomicLong();

  /** {@code options} are those of keytool, separated by spaces. */
  public static TestCertificate generateCertificate(Path directory, String options)
      throws Exception {
    Path file = directory.resolve(UUID.randomUUID() + ".p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-keystore", file.toString(), "-storepass", PASSWORD));
    command.addAll(List.of(("-genkeypair -alias key -keyalg EC " + options).split(" ")));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    return new TestCertificate(
        store.getKey("key", PASSWORD.toCharArray()), store.getCertificate("key"));
  }

  /** Writes a key store, and a trust store with {@code trusted}. Returns their properties. */
  public Map<String, String> writeStores(Path directory, TestCertificate trusted) throws Exception {
    KeyStore keyStore = createEmptyStore();
    keyStore.setKeyEntry("key", key, PASSWORD.toCharArray(), new Certificate[] {certificate});
    KeyStore trustStore = createEmptyStore();
    trustStore.setCertificateEntry("trusted", trusted.certificate);
    return Map.of(
        "ssl.keystore.location",
        writeStore(keyStore, directory.resolve("key.jks")),
        "ssl.keystore.password",
        PASSWORD,
        "ssl.truststore.location",
        writeStore(trustStore, directory.resolve("trust.jks")),
        "ssl.truststore.password",
        PASSWORD);
  }

  private static KeyStore createEmptyStore() throws Exception {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }

  private static String writeStore(KeyStore store, Path file) throws Exception {
    try (OutputStream output = Files.newOutputStream(file)) {
      store.store(output, PASSWORD.toCharArray());
    }
    // Two writes may fall into one tick of the file system's clock.
    Files.setLastModifiedTime(file, FileTime.fromMillis(MODIFICATION_MILLIS.addAndGet(1_000)));
    return file.toString();
  }
}
