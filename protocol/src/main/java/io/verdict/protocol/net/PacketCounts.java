package io.verdict.protocol.net;

/** The TCP segments that a host has sent, and the retransmissions in addition to them. */
public record PacketCounts(long sentCount, long retransmittedCount) {
  public static final PacketCounts UNKNOWN = new PacketCounts(0, 0);
}
