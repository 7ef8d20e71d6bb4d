package io.verdict.server.backup.archive;

/**
 * The decision that the standby {@code standbyName} replaces the primary cluster, from {@code
 * point} on. An archive has at most one.
 *
 * @param isLossless whether the primary was fenced before that point
 */
public record Promotion(String standbyName, PointId point, boolean isLossless) {}
