package io.verdict.server.backup.archive;

import java.util.List;

/**
 * The state of a chain after one round of copying. It is written after its objects.
 *
 * @param isRestorable whether the chain holds all of this round's cut, which makes it a restore
 *     point
 * @param totals those of this manifest and all earlier ones
 * @param groups those of the cut, by ascending id
 * @param objects the new objects. One group's pieces are in their order
 */
public record Manifest(
    PointId id,
    Origin origin,
    boolean isRestorable,
    Totals totals,
    List<Integer> controllerIds,
    List<GroupCopy> groups,
    List<DataObject> objects) {
  /**
   * Summarizes the manifests of a chain.
   *
   * @param pointMillis the time of the last restore point, which never decreases, or 0
   */
  public record Totals(long pointCount, long pointMillis, long sizeBytes) {
    public static final Totals NONE = new Totals(0, 0, 0);
  }

  /** An object of {@link Piece}s. Either all of them are {@link Piece.Keys}, or none is. */
  public record DataObject(String name, int sizeBytes, boolean hasKeys, List<Integer> groupIds) {}
}
