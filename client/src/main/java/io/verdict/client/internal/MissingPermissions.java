package io.verdict.client.internal;

import io.verdict.protocol.message.AuditMessage;
import io.verdict.protocol.message.BrokerMessage.ListOpenTransactions;
import io.verdict.protocol.message.ControllerMessage.DescribeAccess;
import io.verdict.protocol.message.CoordinatorMessage.AbortTransaction;
import io.verdict.protocol.message.CoordinatorMessage.DescribeProducers;
import io.verdict.protocol.message.CoordinatorMessage.GetNumberedStatus;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionOwner;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionStatus;
import io.verdict.protocol.message.CoordinatorMessage.LookupKey;
import io.verdict.protocol.message.CoordinatorMessage.LookupKeyHandle;
import io.verdict.protocol.message.CoordinatorMessage.QueryDatedKey;
import io.verdict.protocol.message.CoordinatorMessage.ResolveDatedHandle;
import io.verdict.protocol.message.CoordinatorMessage.ResolveKey;
import io.verdict.protocol.message.HealthMessage.FindTransactionalId;
import io.verdict.protocol.message.LossMessage.AcknowledgeLoss;
import io.verdict.protocol.message.LossMessage.DeclareKeyCutover;
import io.verdict.protocol.message.LossMessage.GetLoss;
import io.verdict.protocol.message.Message;
import org.jspecify.annotations.Nullable;

/** Error messages that name the permission behind {@code NOT_AUTHORIZED}, which has no detail. */
public final class MissingPermissions {
  private MissingPermissions() {}

  public static String describeOpen(@Nullable String transactionalId) {
    return "Cannot open the producer. "
        + describeDenial(
            transactionalId == null
                ? "write on any topic or key"
                : "write on transactional id '" + transactionalId + "'");
  }

  public static String describeWrite(String topic) {
    return describeDenial("write on topic '" + topic + "'");
  }

  public static String describeKeyCommit(String key) {
    return describeDenial("write on key '" + key + "'");
  }

  public static String describeRequest(Message request) {
    return describeDenial(getPermission(request));
  }

  private static String getPermission(Message request) {
    if (request instanceof LookupKey lookup) {
      return getKeyPermission(/* isResolve= */ false, lookup.key());
    } else if (request instanceof LookupKeyHandle lookup) {
      return getKeyPermission(/* isResolve= */ false, lookup.key());
    } else if (request instanceof QueryDatedKey query) {
      return getKeyPermission(query.resolve(), query.key());
    } else if (request instanceof ResolveKey resolve) {
      return getKeyPermission(/* isResolve= */ true, resolve.key());
    } else if (request instanceof ResolveDatedHandle resolve) {
      return getKeyPermission(/* isResolve= */ true, resolve.key());
    } else if (request instanceof GetTransactionStatus || request instanceof GetNumberedStatus) {
      return "describe on the transactions of this transaction's owner";
    } else if (request instanceof AbortTransaction) {
      return "resolve on the transactions of this transaction's owner";
    } else if (request instanceof DescribeProducers describe
        && describe.transactionalId() != null) {
      return "describe on transactional id '" + describe.transactionalId() + "'";
    } else if (request instanceof DescribeProducers
        || request instanceof GetTransactionOwner
        || request instanceof AuditMessage.ReadCommit
        || request instanceof AuditMessage.FindRecords
        || request instanceof FindTransactionalId
        || request instanceof ListOpenTransactions
        || request instanceof DescribeAccess
        || request instanceof GetLoss) {
      return "describe on the cluster";
    } else if (request instanceof AuditMessage) {
      return "read on the cluster";
    } else if (request instanceof AcknowledgeLoss || request instanceof DeclareKeyCutover) {
      return "alter on the cluster";
    }
    return "the request " + request.getClass().getSimpleName();
  }

  private static String getKeyPermission(boolean isResolve, String key) {
    return (isResolve ? "resolve" : "describe") + " on key '" + key + "'";
  }

  private static String describeDenial(String permission) {
    return "No ACL allows " + permission + " for this principal (NOT_AUTHORIZED)";
  }
}
