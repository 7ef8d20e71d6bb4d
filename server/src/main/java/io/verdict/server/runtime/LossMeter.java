package io.verdict.server.runtime;

import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.PacketCounts;
import io.verdict.protocol.timing.ReplicationTiming;
import java.util.ArrayDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the share of this host's packets that are retransmitted. Round trips between replicas
 * hardly show loss, because a busy connection repairs it at once; a client's connection has few
 * packets, and waits for a retransmission timeout.
 */
public final class LossMeter {
  private static final int WINDOW_SAMPLE_COUNT = 7;

  /** Losing 5% of its packets made a broker retransmit 7 or 8 of 1000, and healthy ones up to 2. */
  private static final int MAX_HEALTHY_PER_MILLE = 5;

  private static final int LOGGED_PER_MILLE = 2;
  private static final int LOG_INTERVAL_SAMPLE_COUNT = 25;
  private static final Logger LOG = LoggerFactory.getLogger(LossMeter.class);

  private final EventLoop loop;
  private final ArrayDeque<Integer> samplesPerMille = new ArrayDeque<>();
  private PacketCounts previousCounts;
  private int lossPerMille;
  private int samplesUntilLog;

  public LossMeter(EventLoop loop, ReplicationTiming timing) {
    this.loop = loop;
    previousCounts = loop.getPacketCounts();
    loop.scheduleRepeating(timing.getHeartbeatIntervalNanos(), this::addSample);
  }

  /**
   * Returns the median of the recent intervals, so that one burst of retransmissions is ignored.
   */
  public int getLossPerMille() {
    return lossPerMille;
  }

  /** Returns whether a node's loss is far above {@code peerPerMille}, the highest of its peers. */
  public static boolean isExcessive(int ownPerMille, int peerPerMille) {
    return ownPerMille > Math.max(MAX_HEALTHY_PER_MILLE, 3 * peerPerMille);
  }

  private void addSample() {
    PacketCounts counts = loop.getPacketCounts();
    long retransmittedCount = counts.retransmittedCount() - previousCounts.retransmittedCount();
    long totalCount = counts.sentCount() - previousCounts.sentCount() + retransmittedCount;
    previousCounts = counts;
    samplesPerMille.add(totalCount > 0 ? (int) (1_000 * retransmittedCount / totalCount) : 0);
    if (samplesPerMille.size() == WINDOW_SAMPLE_COUNT) {
      lossPerMille = samplesPerMille.stream().sorted().toList().get(WINDOW_SAMPLE_COUNT / 2);
      samplesPerMille.remove();
      samplesUntilLog = Math.max(0, samplesUntilLog - 1);
      if (lossPerMille >= LOGGED_PER_MILLE && samplesUntilLog == 0) {
        samplesUntilLog = LOG_INTERVAL_SAMPLE_COUNT;
        LOG.info("This host retransmits {} of 1000 packets", lossPerMille);
      }
    }
  }
}
