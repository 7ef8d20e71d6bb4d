package io.verdict.client.internal.admin;

import io.verdict.client.ClusterLoss;
import io.verdict.client.internal.admin.AdminSession.Call;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.LossMessage.AcknowledgeLoss;
import io.verdict.protocol.message.LossMessage.GetLoss;
import io.verdict.protocol.message.LossMessage.LossStatus;
import io.verdict.protocol.message.LossMessage.ShardLoss;
import io.verdict.protocol.net.NodeIdentity;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The protocol of the admin calls about declared losses. Confined to the event loop. */
public record LossCalls(AdminSession session) {
  /** Asks every shard for its last loss, after acknowledging those in {@code acknowledged}. */
  public void queryShards(Call<ClusterLoss> call, ClusterLoss acknowledged) {
    int shardCount = session.getDescription().shardCount();
    SortedMap<Integer, ShardLoss> losses = new TreeMap<>();
    Set<Integer> answeredShards = new HashSet<>();
    for (int shard : IntStream.range(0, shardCount).toArray()) {
      long requestId = session.createRequestId();
      ShardLoss known = acknowledged.lossesByShard().get(shard);
      call.sendRequest(
          requestId,
          GroupIds.getShardGroupId(shard),
          NodeIdentity.NO_NODE,
          known == null
              ? new GetLoss(requestId, shard)
              : new AcknowledgeLoss(requestId, shard, known.lossId()),
          response -> {
            ShardLoss loss = ((LossStatus) response).loss();
            if (loss != null) {
              losses.put(shard, loss);
            }
            answeredShards.add(shard);
            if (answeredShards.size() == shardCount) {
              call.complete(new ClusterLoss(losses));
            }
          });
    }
  }
}
