package io.verdict.server.runtime;

import com.google.common.base.Ascii;
import io.verdict.protocol.message.NodeMessage.ClientRate;
import io.verdict.protocol.metadata.QuotaEntity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Each client's bytes on one event loop, in the current window and the previous one. */
public final class TrafficMeter {
  /** Stands for a principal's client ids beyond {@link #MAX_CLIENT_COUNT}. */
  public static final String OTHER_CLIENT_IDS = "(other)";

  static final int MAX_CLIENT_COUNT = 2_048;
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Client(String principal, @Nullable String clientId) {}

  private static final class ByteCounts {
    long writtenBytes;
    long readBytes;
  }

  private Map<Client, ByteCounts> currentWindow = new HashMap<>();
  private Map<Client, ByteCounts> previousWindow = Map.of();
  private long windowIndex;
  private long totalBytes;

  // The latest lookup in the current window, which most native writes repeat.
  private @Nullable ByteCounts lastCounts;
  private @Nullable String lastPrincipal;
  private @Nullable String lastClientId;

  /** A native producer has no {@code clientId}. */
  public void recordBytes(
      String principal, @Nullable String clientId, int writtenBytes, int readBytes, long nowNanos) {
    advanceWindow(nowNanos);
    ByteCounts counts = lastCounts;
    if (counts == null
        || !principal.equals(lastPrincipal)
        || !Objects.equals(clientId, lastClientId)) {
      counts = findCounts(principal, clientId);
      lastCounts = counts;
      lastPrincipal = principal;
      lastClientId = clientId;
    }
    counts.writtenBytes += writtenBytes;
    counts.readBytes += readBytes;
    totalBytes += writtenBytes + readBytes;
  }

  /** Returns what all clients have written and read since the start. */
  long getTotalBytes() {
    return totalBytes;
  }

  private ByteCounts findCounts(String principal, @Nullable String clientId) {
    Client client =
        new Client(
            principal,
            clientId == null ? null : Ascii.truncate(clientId, QuotaEntity.MAX_NAME_LENGTH, "..."));
    if (currentWindow.size() >= MAX_CLIENT_COUNT && !currentWindow.containsKey(client)) {
      client = new Client(principal, OTHER_CLIENT_IDS);
    }
    return currentWindow.computeIfAbsent(client, unused -> new ByteCounts());
  }

  /** Returns each window's contribution to the rates, so a client can appear twice. */
  public List<ClientRate> listRates(long nowNanos) {
    advanceWindow(nowNanos);
    double seconds = (WINDOW_NANOS + Math.floorMod(nowNanos, WINDOW_NANOS)) / 1e9;
    List<ClientRate> rates = new ArrayList<>();
    for (Map<Client, ByteCounts> window : List.of(previousWindow, currentWindow)) {
      window.forEach(
          (client, counts) ->
              rates.add(
                  new ClientRate(
                      client.principal(),
                      client.clientId(),
                      (long) Math.ceil(counts.writtenBytes / seconds),
                      (long) Math.ceil(counts.readBytes / seconds))));
    }
    return rates;
  }

  private void advanceWindow(long nowNanos) {
    long index = Math.floorDiv(nowNanos, WINDOW_NANOS);
    if (index != windowIndex) {
      previousWindow = index == windowIndex + 1 ? currentWindow : Map.of();
      currentWindow = new HashMap<>();
      windowIndex = index;
      lastCounts = null;
    }
  }
}
