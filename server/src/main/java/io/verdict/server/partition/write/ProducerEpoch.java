package io.verdict.server.partition.write;

/** One epoch of one producer. */
public record ProducerEpoch(long producerId, int epoch) {}
