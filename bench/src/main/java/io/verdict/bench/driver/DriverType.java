package io.verdict.bench.driver;

import io.verdict.bench.workload.Workload;

/** The producer library and the kind of cluster that a run measures. */
public enum DriverType {
  /** Verdict's client on a Verdict cluster. */
  NATIVE,
  /** Stock Kafka producers on a Verdict cluster. */
  KAFKA_PRODUCER,
  /** Stock Kafka producers on an Apache Kafka cluster. */
  APACHE_KAFKA,
  /** Verdict's implementation of Kafka's producer interface, on a Verdict cluster. */
  KAFKA_INTERFACE;

  public void checkWorkload(Workload workload) {
    Workload.require(
        this == NATIVE
            || (!workload.checkouts().isKeyed()
                && workload.producers().maxInFlight() == 1
                && workload.checkouts().abandonFraction() == 0),
        "a stock Kafka producer needs idempotency.keys = false, producer.max.in.flight = 1 and"
            + " abandon.percent = 0");
  }
}
