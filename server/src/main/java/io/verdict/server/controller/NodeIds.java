package io.verdict.server.controller;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Set operations on short arrays of distinct node ids. */
final class NodeIds {
  private NodeIds() {}

  /** Returns the index of {@code nodeId}, or -1. */
  static int findIndex(int[] nodeIds, int nodeId) {
    for (int index = 0; index < nodeIds.length; index++) {
      if (nodeIds[index] == nodeId) {
        return index;
      }
    }
    return -1;
  }

  static boolean contains(int[] nodeIds, int nodeId) {
    return findIndex(nodeIds, nodeId) >= 0;
  }

  static boolean haveSameMembers(int[] first, int[] second) {
    return first.length == second.length
        && Arrays.stream(first).allMatch(nodeId -> contains(second, nodeId));
  }

  static int[] createUnion(int[] first, int[] second) {
    return IntStream.concat(Arrays.stream(first), Arrays.stream(second)).distinct().toArray();
  }

  static int[] replaceAt(int[] nodeIds, int index, int nodeId) {
    int[] replaced = nodeIds.clone();
    replaced[index] = nodeId;
    return replaced;
  }
}
