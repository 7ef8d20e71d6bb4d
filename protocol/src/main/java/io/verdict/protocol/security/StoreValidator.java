package io.verdict.protocol.security;

import io.verdict.protocol.net.Address;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.jspecify.annotations.Nullable;

/** Checks that loaded stores can complete a handshake, which parsing them does not show. */
final class StoreValidator {
  /** Holds every record of a flight, since the JDK limits a handshake message to 32 KiB. */
  private static final int BUFFER_BYTES = 128 << 10;

  private static final int MAX_HANDSHAKE_STEP_COUNT = 100;
  private static final Comparator<X509Certificate> BY_EXPIRY =
      Comparator.comparing(X509Certificate::getNotAfter);

  private StoreValidator() {}

  /** Checks each key's own certificate. A client's trust store need not hold its authority. */
  static void checkKeyEntries(@Nullable KeyStore store, char @Nullable [] keyPassword)
      throws GeneralSecurityException {
    if (store == null) {
      return;
    }
    for (String alias : Collections.list(store.aliases())) {
      if (store.getKey(alias, keyPassword) instanceof PrivateKey key
          && store.getCertificate(alias) instanceof X509Certificate certificate) {
        checkValidity(certificate);
        if (!isKeyPair(key, certificate.getPublicKey())) {
          throw new CertificateException(
              "The private key does not belong to the certificate "
                  + certificate.getSubjectX500Principal().getName());
        }
      }
    }
  }

  /** Runs the handshakes with which another node that has the same stores would connect. */
  static CertificateStatus checkNodeStores(
      DefaultSslEngineFactory factory, TlsContext.NodeRequirements node, String hostVerification)
      throws GeneralSecurityException, SSLException {
    List<X509Certificate> certificates = new ArrayList<>();
    for (Address address : node.addresses()) {
      SSLEngine client =
          factory.createClientSslEngine(address.host(), address.port(), hostVerification);
      SSLEngine server = factory.createServerSslEngine(null, -1);
      server.setNeedClientAuth(true);
      runHandshake(client, server);
      for (SSLEngine engine : List.of(client, server)) {
        if (!node.isNodeSession().test(engine.getSession())) {
          throw new CertificateException(
              "The principal of the certificate %s is not in node.principals"
                  .formatted(engine.getSession().getPeerPrincipal().getName()));
        }
        certificates.addAll(
            appendAuthority(engine.getSession().getPeerCertificates(), factory.truststore()));
      }
    }
    // The JDK accepts an expired authority, but OpenSSL does not.
    X509Certificate firstToExpire = Collections.min(certificates, BY_EXPIRY);
    checkValidity(firstToExpire);
    return CertificateStatus.describeCertificate(firstToExpire);
  }

  private static void checkValidity(X509Certificate certificate) throws CertificateException {
    try {
      certificate.checkValidity();
    } catch (CertificateException invalid) {
      throw new CertificateException(
          "The certificate %s is valid only from %s to %s"
              .formatted(
                  certificate.getSubjectX500Principal().getName(),
                  certificate.getNotBefore().toInstant(),
                  certificate.getNotAfter().toInstant()),
          invalid);
    }
  }

  private static boolean isKeyPair(PrivateKey privateKey, PublicKey publicKey)
      throws GeneralSecurityException {
    if (privateKey instanceof RSAKey privateRsa && publicKey instanceof RSAKey publicRsa) {
      return privateRsa.getModulus().equals(publicRsa.getModulus());
    } else if (!privateKey.getAlgorithm().equals(publicKey.getAlgorithm())) {
      return false;
    }
    Signature signature =
        Signature.getInstance(
            switch (privateKey.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "DSA" -> "SHA256withDSA";
              default -> privateKey.getAlgorithm();
            });
    signature.initSign(privateKey);
    byte[] signatureBytes = signature.sign();
    signature.initVerify(publicKey);
    return signature.verify(signatureBytes);
  }

  private static List<X509Certificate> appendAuthority(Certificate[] chain, KeyStore trustStore)
      throws GeneralSecurityException {
    List<X509Certificate> certificates = new ArrayList<>();
    for (Certificate certificate : chain) {
      certificates.add((X509Certificate) certificate);
    }
    X509Certificate last = certificates.get(certificates.size() - 1);
    List<X509Certificate> authorities = new ArrayList<>();
    for (String alias : Collections.list(trustStore.aliases())) {
      if (trustStore.getCertificate(alias) instanceof X509Certificate trusted
          && trusted.getSubjectX500Principal().equals(last.getIssuerX500Principal())) {
        authorities.add(trusted);
      }
    }
    authorities.stream().max(BY_EXPIRY).ifPresent(certificates::add);
    return certificates;
  }

  private static void runHandshake(SSLEngine client, SSLEngine server) throws SSLException {
    ByteBuffer toServer = ByteBuffer.allocate(BUFFER_BYTES);
    ByteBuffer toClient = ByteBuffer.allocate(BUFFER_BYTES);
    client.beginHandshake();
    server.beginHandshake();
    for (int stepCount = 0; stepCount < MAX_HANDSHAKE_STEP_COUNT; stepCount++) {
      boolean isClientDone = advanceHandshake(client, toClient, toServer);
      if (advanceHandshake(server, toServer, toClient) && isClientDone) {
        return;
      }
    }
    throw new SSLException("The handshake does not complete");
  }

  /** Returns true if the handshake of {@code engine} has completed. */
  private static boolean advanceHandshake(SSLEngine engine, ByteBuffer input, ByteBuffer output)
      throws SSLException {
    switch (engine.getHandshakeStatus()) {
      case NEED_TASK -> Objects.requireNonNull(engine.getDelegatedTask()).run();
      case NEED_WRAP -> engine.wrap(ByteBuffer.allocate(0), output);
      case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> {
        engine.unwrap(
            input.flip(), ByteBuffer.allocate(engine.getSession().getApplicationBufferSize()));
        input.compact();
      }
      case FINISHED, NOT_HANDSHAKING -> {}
    }
    return engine.getHandshakeStatus() == HandshakeStatus.NOT_HANDSHAKING;
  }
}
