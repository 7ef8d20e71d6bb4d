package io.verdict.protocol.security;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The certificate that expires first among a node's own and its authorities'.
 *
 * @param warningMillis the time from which its renewal is overdue
 * @param rejection why the node does not use the current store files, or null
 */
public record CertificateStatus(
    String subject, long warningMillis, long expiryMillis, @Nullable String rejection) {
  private static final long MAX_WARNING_PERIOD_MILLIS = Duration.ofDays(30).toMillis();

  /** Tools renew with a third of the lifetime left, which must not cause a warning. */
  private static final int LIFETIME_PER_WARNING_PERIOD = 5;

  static CertificateStatus describeCertificate(X509Certificate certificate) {
    long expiryMillis = certificate.getNotAfter().toInstant().toEpochMilli();
    long lifetimeMillis = expiryMillis - certificate.getNotBefore().toInstant().toEpochMilli();
    return new CertificateStatus(
        certificate.getSubjectX500Principal().getName(),
        expiryMillis
            - Math.min(MAX_WARNING_PERIOD_MILLIS, lifetimeMillis / LIFETIME_PER_WARNING_PERIOD),
        expiryMillis,
        null);
  }

  /** Stays true after the expiry. */
  public boolean isExpiring(long nowMillis) {
    return nowMillis >= warningMillis;
  }

  public boolean isExpired(long nowMillis) {
    return nowMillis > expiryMillis;
  }

  /** Returns a phrase such as "the certificate CN=node expires at 2027-01-31T09:30:00Z". */
  public String describeExpiry(long nowMillis) {
    return "the certificate %s %s at %s"
        .formatted(
            subject,
            isExpired(nowMillis) ? "expired" : "expires",
            Instant.ofEpochMilli(expiryMillis));
  }

  CertificateStatus withRejection(@Nullable String newRejection) {
    return new CertificateStatus(subject, warningMillis, expiryMillis, newRejection);
  }
}
