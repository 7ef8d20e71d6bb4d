package io.verdict.protocol.cluster;

import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.metadata.MetadataImage;
import io.verdict.protocol.metadata.PartitionMetadata;
import org.jspecify.annotations.Nullable;

/** A copy of the metadata that several sources update. The first to send a version supplies it. */
public final class MetadataFollower {
  /** An update that has been applied. */
  public record Change(MetadataDelta delta, MetadataImage.Update update) {}

  private final @Nullable SharedImages sharedImages;
  private MetadataImage image;

  /** Saves every write the sharedImages misses of looking up its partition's replicas. */
  private boolean areAllBrokersAlive;

  private boolean acceptsOlderSnapshot;

  /** Creates a follower that modifies one image. */
  public MetadataFollower() {
    sharedImages = null;
    image = new MetadataImage();
  }

  /** Creates a follower whose every update replaces its image by one from {@code sharedImages}. */
  public MetadataFollower(SharedImages sharedImages) {
    this.sharedImages = sharedImages;
    image = sharedImages.addFollower();
  }

  public MetadataImage getImage() {
    return image;
  }

  /**
   * Returns the version after which a new source must send the metadata. While a client had no
   * source, the cluster may have been restored from a backup, so the next snapshot replaces the
   * image whatever its version.
   */
  public long startSubscription(boolean hasOtherSource) {
    acceptsOlderSnapshot |= !hasOtherSource;
    return acceptsOlderSnapshot ? 0 : image.getVersion();
  }

  /** Returns null if the image already has the version of {@code message}. */
  public @Nullable Change applyUpdate(MetadataUpdate message) {
    boolean isSnapshot = message.baseVersion() == 0;
    if (isSnapshot && acceptsOlderSnapshot) {
      acceptsOlderSnapshot = false;
    } else if (message.version() <= image.getVersion()
        || (!isSnapshot && message.baseVersion() != image.getVersion())) {
      return null;
    }
    Change change;
    if (sharedImages == null) {
      change = applyUpdate(image, message);
    } else {
      SharedImages.Transition transition = sharedImages.applyUpdate(image, message);
      image = transition.result();
      change = transition.change();
    }
    areAllBrokersAlive = image.getBrokers().stream().allMatch(BrokerMetadata::alive);
    return change;
  }

  static Change applyUpdate(MetadataImage target, MetadataUpdate message) {
    MetadataDelta delta = MetadataDelta.CODEC.decode(message.delta());
    return new Change(
        delta,
        message.baseVersion() == 0
            ? target.applySnapshot(message.version(), delta)
            : target.applyDelta(message.version(), delta));
  }

  /** Returns whether a partition exists, and a majority of its replicas is alive. */
  public boolean hasPartitionQuorum(int groupId) {
    PartitionMetadata partition = image.getPartition(groupId);
    if (partition == null) {
      return false;
    }
    if (areAllBrokersAlive) {
      return true;
    }
    int aliveCount = 0;
    for (int nodeId : partition.replicaNodeIds()) {
      aliveCount += isBrokerAlive(nodeId) ? 1 : 0;
    }
    // During a reassignment the voters are unknown here, so this errs towards a quorum.
    return 2 * aliveCount > partition.targetNodeIds().length
        || (aliveCount > 0 && partition.isReassigning());
  }

  boolean isBrokerAlive(int nodeId) {
    BrokerMetadata broker = image.getBroker(nodeId);
    return broker != null && broker.alive();
  }
}
