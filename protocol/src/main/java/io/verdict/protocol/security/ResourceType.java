package io.verdict.protocol.security;

/** What an {@link Acl} protects. The ordinal is stored, so constants are only appended. */
public enum ResourceType {
  /** The only resource of this type is {@link #CLUSTER_NAME}. */
  CLUSTER,
  TOPIC,
  GROUP,
  TRANSACTIONAL_ID,
  IDEMPOTENCY_KEY,
  /** All transactions of one principal; the resource's name is that principal. */
  TRANSACTION_OWNER;

  /** The name that Kafka's tools send. */
  public static final String CLUSTER_NAME = "kafka-cluster";
}
