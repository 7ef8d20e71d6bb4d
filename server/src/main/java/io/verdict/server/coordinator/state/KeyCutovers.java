package io.verdict.server.coordinator.state;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operator's declarations that keys from before some time may have committed in another system.
 * Each replaces the previous one. It is replicated state.
 */
public final class KeyCutovers {
  /**
   * One declaration.
   *
   * @param logIndex the entry that declared it
   * @param runningTimeMillis the cutover in running time, which is negative before the founding
   */
  public record Cutover(long logIndex, long runningTimeMillis) {}

  private final List<Cutover> cutovers;

  KeyCutovers(List<Cutover> cutovers) {
    this.cutovers = new ArrayList<>(cutovers);
  }

  List<Cutover> createImage() {
    return List.copyOf(cutovers);
  }

  void addCutover(Cutover cutover) {
    cutovers.add(cutover);
  }

  public int getCutoverCount() {
    return cutovers.size();
  }

  public @Nullable Cutover getLastCutover() {
    return findLastCutoverBefore(Long.MAX_VALUE);
  }

  public @Nullable Cutover findLastCutoverBefore(long logIndex) {
    for (Cutover cutover : Lists.reverse(cutovers)) {
      if (cutover.logIndex() < logIndex) {
        return cutover;
      }
    }
    return null;
  }
}
