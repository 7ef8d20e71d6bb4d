package io.verdict.protocol.net;

/**
 * The versions of the native protocol. A connection negotiates a wire version, which limits its
 * messages. The metadata log holds the cluster version, which limits log entries and snapshots: it
 * rises once every node supports the new one, and never falls.
 */
public final class Versions {
  public static final int V1 = 1;
  public static final int V2 = 2;
  public static final int V3 = 3;
  public static final int V4 = 4;
  public static final int V5 = 5;

  /** The lowest version that this release speaks and writes. It reads the data of lower ones. */
  public static final int OLDEST = V3;

  public static final int LATEST = V5;

  private Versions() {}
}
