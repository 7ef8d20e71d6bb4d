package io.verdict.server.kafka.connection;

/** The library that a client names in ApiVersions. Some rules depend on how it retries. */
public enum ClientLibrary {
  JAVA,
  /** Includes its bindings. Only this library is served transaction protocol V1. */
  LIBRDKAFKA,
  /** Has sent no ApiVersions request, or version 2, as kafkajs does. */
  UNNAMED,
  OTHER;

  public static final String V1_REFUSAL =
      "This client uses transaction protocol V1, which Verdict serves only to librdkafka and its"
          + " bindings. Other clients need V2 (KIP-890), as in the Java client 4.0 or later";

  static ClientLibrary identifyLibrary(
      int requestVersion, String softwareName, String softwareVersion) {
    if (requestVersion == 2) {
      return UNNAMED;
    }
    if (softwareName.equals("apache-kafka-java")) {
      return JAVA;
    }
    return softwareName.startsWith("confluent-kafka-")
            || softwareName.contains("rdkafka")
            || softwareVersion.contains("rdkafka")
        ? LIBRDKAFKA
        : OTHER;
  }
}
