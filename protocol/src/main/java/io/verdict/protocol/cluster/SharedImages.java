package io.verdict.protocol.cluster;

import io.verdict.protocol.cluster.MetadataFollower.Change;
import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.net.Versions;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Lets the producers of one event loop share equal metadata images, which nobody modifies. A
 * producer's image still depends only on the updates that it has received itself. Confined to the
 * event loop.
 */
public final class SharedImages {
  /** Producers receive the same updates within milliseconds of each other. */
  private static final int MAX_TRANSITION_COUNT = 16;

  /** {@code message} turns {@code base} into {@code result}. */
  record Transition(
      MetadataImage base, MetadataUpdate message, MetadataImage result, Change change) {}

  private final MetadataImage emptyImage = new MetadataImage();

  /** The newest is first. */
  private final ArrayDeque<Transition> transitions = new ArrayDeque<>();

  /** A single producer needs no history. */
  private int transitionLimit;

  /** Returns the image with which a new follower starts. */
  MetadataImage addFollower() {
    transitionLimit = Math.min(transitionLimit + 1, MAX_TRANSITION_COUNT);
    return emptyImage;
  }

  Transition applyUpdate(MetadataImage base, MetadataUpdate message) {
    for (Transition known : transitions) {
      if (known.base == base
          && known.message.version() == message.version()
          && known.message.baseVersion() == message.baseVersion()
          && Arrays.equals(known.message.delta(), message.delta())) {
        return known;
      }
    }
    MetadataImage image = base.createCopy();
    Change change = MetadataFollower.applyUpdate(image, message);
    Transition transition = new Transition(base, message, findEqualImage(image), change);
    transitions.addFirst(transition);
    if (transitions.size() > transitionLimit) {
      transitions.removeLast();
    }
    return transition;
  }

  /**
   * Merges the images of producers that began with different snapshots. The version alone does not
   * identify an image, since clusters and permissions differ.
   */
  private MetadataImage findEqualImage(MetadataImage image) {
    return transitions.stream()
        .map(Transition::result)
        .filter(known -> known.getVersion() == image.getVersion())
        .distinct()
        .filter(known -> Arrays.equals(encodeImage(known), encodeImage(image)))
        .findFirst()
        .orElse(image);
  }

  private static byte[] encodeImage(MetadataImage image) {
    return MetadataDelta.CODEC.encode(image.createSnapshot(), Versions.LATEST);
  }
}
