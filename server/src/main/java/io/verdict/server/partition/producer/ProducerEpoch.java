package io.verdict.server.partition.producer;

/** One epoch of one producer. */
public record ProducerEpoch(long producerId, int epoch) {}
