package io.verdict.protocol.security;

import static io.verdict.protocol.security.TestCertificate.NODE_OPTIONS;
import static io.verdict.protocol.security.TestCertificate.generateCertificate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.verdict.protocol.net.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreValidatorTest {
  private static final TlsContext.NodeRequirements NODE =
      new TlsContext.NodeRequirements(
          List.of(new Address("127.0.0.1", 9092)), StoreValidatorTest::isNodeSession);

  private static TestCertificate working;
  private static TestCertificate renewed;

  @TempDir private Path directory;

  @BeforeAll
  static void generateCertificates(@TempDir Path directory) throws Exception {
    working = generateCertificate(directory, NODE_OPTIONS + " -validity 10");
    renewed = generateCertificate(directory, NODE_OPTIONS + " -validity 365");
  }

  @ParameterizedTest
  @CsvSource({
    NODE_OPTIONS + " -startdate -2d -validity 1, is valid only from",
    NODE_OPTIONS + " -startdate +1d, is valid only from",
    "-dname CN=node -ext san=ip:127.0.0.2, No subject alternative names",
    "-dname CN=other -ext san=ip:127.0.0.1, is not in node.principals"
  })
  void rejectsACertificateThatOtherNodesWouldRefuse(String options, String expectedCause)
      throws Exception {
    TestCertificate unusable = generateCertificate(directory, options);

    assertRejection(unusable, unusable, expectedCause);
  }

  @Test
  void rejectsACertificateWithThePreviousKey() throws Exception {
    assertRejection(
        new TestCertificate(working.key(), renewed.certificate()), renewed, "does not belong");
  }

  @Test
  void rejectsACertificateThatTheTrustStoreLacks() throws Exception {
    assertRejection(renewed, working, "handshake with itself fails");
  }

  @Test
  void letsAClientReloadOnlyAMatchingKey() throws Exception {
    TlsContext client = new TlsContext(working.writeStores(directory, working));

    new TestCertificate(working.key(), renewed.certificate()).writeStores(directory, working);
    assertThat(client.reloadChangedStores()).isFalse();

    // A client's authority need not be in its own trust store.
    renewed.writeStores(directory, working);
    assertThat(client.reloadChangedStores()).isTrue();
  }

  @Test
  void warnsInTheLastFifthOfTheLifetimeButAtMostThirtyDaysAhead() throws Exception {
    TlsContext context = new TlsContext(working.writeStores(directory, working), NODE);
    assertThat(getWarningPeriod(context)).isEqualTo(Duration.ofDays(2));

    renewed.writeStores(directory, renewed);
    context.reloadChangedStores();
    assertThat(getWarningPeriod(context)).isEqualTo(Duration.ofDays(30));
  }

  private void assertRejection(
      TestCertificate unusable, TestCertificate trusted, String expectedCause) throws Exception {
    TlsContext context = new TlsContext(working.writeStores(directory, working), NODE);
    long expiryMillis = context.getCertificateStatus().expiryMillis();

    Map<String, String> properties = unusable.writeStores(directory, trusted);
    context.reloadChangedStores();
    assertThat(context.getCertificateStatus().rejection()).contains(expectedCause);
    assertThat(context.getCertificateStatus().expiryMillis()).isEqualTo(expiryMillis);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new TlsContext(properties, NODE))
        .withMessageContaining(expectedCause);

    renewed.writeStores(directory, renewed);
    context.reloadChangedStores();
    assertThat(context.getCertificateStatus().rejection()).isNull();
    assertThat(context.getCertificateStatus().expiryMillis()).isGreaterThan(expiryMillis);
  }

  private static Duration getWarningPeriod(TlsContext context) {
    CertificateStatus status = context.getCertificateStatus();
    return Duration.ofMillis(status.expiryMillis() - status.warningMillis());
  }

  private static boolean isNodeSession(SSLSession session) {
    try {
      return session.getPeerPrincipal().getName().equals("CN=node");
    } catch (SSLPeerUnverifiedException anonymous) {
      return false;
    }
  }
}
