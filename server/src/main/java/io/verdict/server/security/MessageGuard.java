package io.verdict.server.security;

import static io.verdict.protocol.security.Operation.ALTER;
import static io.verdict.protocol.security.Operation.ALTER_CONFIGS;
import static io.verdict.protocol.security.Operation.CREATE;
import static io.verdict.protocol.security.Operation.DELETE;
import static io.verdict.protocol.security.Operation.DESCRIBE;
import static io.verdict.protocol.security.Operation.INJECT_FAULTS;
import static io.verdict.protocol.security.Operation.READ;
import static io.verdict.protocol.security.Operation.RESOLVE;
import static io.verdict.protocol.security.Operation.WRITE;
import static io.verdict.protocol.security.ResourceType.CLUSTER;
import static io.verdict.protocol.security.ResourceType.CLUSTER_NAME;
import static io.verdict.protocol.security.ResourceType.IDEMPOTENCY_KEY;
import static io.verdict.protocol.security.ResourceType.TOPIC;
import static io.verdict.protocol.security.ResourceType.TRANSACTIONAL_ID;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.AuditMessage.CommitEntry;
import io.verdict.protocol.message.AuditMessage.CommitPage;
import io.verdict.protocol.message.AuditMessage.DecisionStates;
import io.verdict.protocol.message.AuditMessage.FindRecords;
import io.verdict.protocol.message.AuditMessage.FoundRecords;
import io.verdict.protocol.message.AuditMessage.MarkerPage;
import io.verdict.protocol.message.AuditMessage.ReadCommit;
import io.verdict.protocol.message.AuditMessage.ReadCommits;
import io.verdict.protocol.message.AuditMessage.ReadDecisions;
import io.verdict.protocol.message.AuditMessage.ReadMarkers;
import io.verdict.protocol.message.BackupMessage;
import io.verdict.protocol.message.BrokerMessage.ListOpenTransactions;
import io.verdict.protocol.message.BrokerMessage.LocateWrite;
import io.verdict.protocol.message.BrokerMessage.OpenTransactionList;
import io.verdict.protocol.message.BrokerMessage.ProducerPing;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.BrokerMessage.WriteLocation;
import io.verdict.protocol.message.BrokerMessage.WriteOffsets;
import io.verdict.protocol.message.BrokerMessage.WriteResponse;
import io.verdict.protocol.message.ControllerMessage.AccessDescription;
import io.verdict.protocol.message.ControllerMessage.AdminRequest;
import io.verdict.protocol.message.ControllerMessage.AdminResponse;
import io.verdict.protocol.message.ControllerMessage.DescribeAccess;
import io.verdict.protocol.message.ControllerMessage.GetDescription;
import io.verdict.protocol.message.ControllerMessage.OrderedAdminRequest;
import io.verdict.protocol.message.ControllerMessage.Ping;
import io.verdict.protocol.message.ControllerMessage.Poll;
import io.verdict.protocol.message.ControllerMessage.Subscribe;
import io.verdict.protocol.message.CoordinatorMessage.AbortTransaction;
import io.verdict.protocol.message.CoordinatorMessage.CloseProducer;
import io.verdict.protocol.message.CoordinatorMessage.CommitTransaction;
import io.verdict.protocol.message.CoordinatorMessage.CommitWithDeadline;
import io.verdict.protocol.message.CoordinatorMessage.DescribeProducers;
import io.verdict.protocol.message.CoordinatorMessage.GetKeyCoverage;
import io.verdict.protocol.message.CoordinatorMessage.GetNumberedStatus;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionOwner;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionStatus;
import io.verdict.protocol.message.CoordinatorMessage.KeyStatus;
import io.verdict.protocol.message.CoordinatorMessage.LookupKey;
import io.verdict.protocol.message.CoordinatorMessage.LookupKeyHandle;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducer;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducerResponse;
import io.verdict.protocol.message.CoordinatorMessage.ProducerDescriptions;
import io.verdict.protocol.message.CoordinatorMessage.QueryDatedKey;
import io.verdict.protocol.message.CoordinatorMessage.RefreshProducer;
import io.verdict.protocol.message.CoordinatorMessage.ResolveDatedHandle;
import io.verdict.protocol.message.CoordinatorMessage.ResolveKey;
import io.verdict.protocol.message.CoordinatorMessage.TransactionOwner;
import io.verdict.protocol.message.CoordinatorMessage.TransactionStatus;
import io.verdict.protocol.message.FaultMessage;
import io.verdict.protocol.message.FaultMessage.ClearFaults;
import io.verdict.protocol.message.FaultMessage.FaultStatus;
import io.verdict.protocol.message.FaultMessage.GetFaults;
import io.verdict.protocol.message.FaultMessage.InjectFault;
import io.verdict.protocol.message.GatewayMessage.AttachProducer;
import io.verdict.protocol.message.GatewayMessage.DetachProducer;
import io.verdict.protocol.message.GatewayMessage.Forward;
import io.verdict.protocol.message.GatewayMessage.ForwardToLeaders;
import io.verdict.protocol.message.GatewayMessage.ProbeGateway;
import io.verdict.protocol.message.GatewayMessage.ProbeLeader;
import io.verdict.protocol.message.GatewayMessage.ReportTraffic;
import io.verdict.protocol.message.GatewayMessage.RetriableWrite;
import io.verdict.protocol.message.GatewayMessage.VotingWrite;
import io.verdict.protocol.message.HealthMessage.CallReport;
import io.verdict.protocol.message.HealthMessage.FindTransactionalId;
import io.verdict.protocol.message.HealthMessage.GetGroupStates;
import io.verdict.protocol.message.HealthMessage.GetNodeHealth;
import io.verdict.protocol.message.HealthMessage.TransactionalIdResult;
import io.verdict.protocol.message.LossMessage;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.NodeMessage.ClientTraffic;
import io.verdict.protocol.message.NodeMessage.GetClientTraffic;
import io.verdict.protocol.message.NodeMessage.GetNodeStatus;
import io.verdict.protocol.message.TraceMessage;
import io.verdict.protocol.message.TunnelMessage.CloseTunnel;
import io.verdict.protocol.message.TunnelMessage.OpenTunnel;
import io.verdict.protocol.message.TunnelMessage.TunnelData;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.transaction.KeyState;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;

/** The permission that each native request of a client needs. It is confined to one event loop. */
public final class MessageGuard {
  private final Authorizer authorizer;
  private final ClusterMetadata metadata;
  private final IdentityHashMap<Class<?>, BiPredicate<Connection, Message>> rules =
      new IdentityHashMap<>();

  public MessageGuard(Authorizer authorizer, ClusterMetadata metadata) {
    this.authorizer = authorizer;
    this.metadata = metadata;
    // These reveal the nodes only; the publisher applies MetadataFilter to a subscription.
    allowAuthenticated(
        GetDescription.class, Ping.class, Subscribe.class, Poll.class, GetNodeStatus.class);
    allowAuthenticated(
        GetNodeHealth.class, GetGroupStates.class, CallReport.class, ReportTraffic.class);
    // The broker or shard checks these against the principal that opened the producer epoch.
    allowAuthenticated(
        ProducerPing.class,
        CloseProducer.class,
        AbortTransaction.class,
        GetNumberedStatus.class,
        GetTransactionStatus.class);
    allowAuthenticated(
        AttachProducer.class, DetachProducer.class, ProbeGateway.class, ProbeLeader.class);
    // The receiver of the nested request authorizes it.
    allowAuthenticated(
        Forward.class, ForwardToLeaders.class, VotingWrite.class, RetriableWrite.class);
    // The group coordinator checks the group, each topic and the producer epoch.
    allowAuthenticated(WriteOffsets.class);
    // This reads a log time and postpones an idle timeout.
    allowAuthenticated(RefreshProducer.class);
    // The tunnel's target authorizes each message in it.
    allowAuthenticated(OpenTunnel.class, TunnelData.class, CloseTunnel.class);
    // Only a run that this node has signed has any effect.
    allowAuthenticated(LossMessage.ConfirmRuns.class);
    addTransactionRules();
    addKeyRules();
    addAuditRules();
    addBackupRules();
    addAdministrationRules();
  }

  /** Returns whether a client's request may be handled; if not, it has been answered. */
  public boolean admitMessage(Connection connection, Message message) {
    BiPredicate<Connection, Message> rule = rules.get(message.getClass());
    if (rule == null) {
      connection.close();
      return false;
    }
    return rule.test(connection, message);
  }

  public boolean hasRule(Class<?> messageType) {
    return rules.containsKey(messageType);
  }

  private void addTransactionRules() {
    addRule(
        FindTransactionalId.class,
        (principal, request) -> authorizeOnCluster(principal, DESCRIBE),
        (request, error) -> new TransactionalIdResult(request.requestId(), error, null));
    addRule(
        GetTransactionOwner.class,
        (principal, request) -> authorizeOnCluster(principal, DESCRIBE),
        (request, error) -> new TransactionOwner(request.requestId(), error, ""));
    addRule(
        DescribeProducers.class,
        (principal, describe) ->
            describe.transactionalId() == null
                ? authorizeOnCluster(principal, DESCRIBE)
                : authorizer.authorizeRequest(
                    principal, DESCRIBE, TRANSACTIONAL_ID, describe.transactionalId()),
        (describe, error) -> new ProducerDescriptions(describe.requestId(), error, List.of()));
    addRule(
        OpenProducer.class,
        this::authorizeOpen,
        (open, error) -> new OpenProducerResponse(open.requestId(), error, -1, -1, new long[0]));
    addRule(
        LocateWrite.class,
        (principal, request) -> authorizeWrite(principal, request.groupId()),
        (request, error) ->
            new WriteLocation(request.groupId(), request.writeSequence(), error, -1));
    addRule(
        Write.class,
        (principal, write) -> authorizeWrite(principal, write.groupId()),
        (write, error) -> new WriteResponse(write.groupId(), write.writeSequence(), error, -1));
    addRule(
        CommitTransaction.class,
        this::authorizeCommit,
        (commit, error) -> new TransactionStatus(commit.transactionId(), error, null, 0));

    addRule(
        CommitWithDeadline.class,
        (principal, request) -> authorizeCommit(principal, request.commit()),
        (request, error) ->
            new TransactionStatus(request.commit().transactionId(), error, null, 0));
  }

  private ErrorCode authorizeCommit(String principal, CommitTransaction commit) {
    return commit.idempotencyKey() == null
        ? ErrorCode.NONE
        : authorizer.authorizeRequest(principal, WRITE, IDEMPOTENCY_KEY, commit.idempotencyKey());
  }

  private void addKeyRules() {
    // This reveals no key.
    allowAuthenticated(GetKeyCoverage.class);
    addRule(
        QueryDatedKey.class,
        (principal, query) ->
            authorizer.authorizeRequest(
                principal, query.resolve() ? RESOLVE : DESCRIBE, IDEMPOTENCY_KEY, query.key()),
        (query, error) -> createKeyRefusal(query.requestId(), error));
    addRule(
        LookupKey.class,
        (principal, lookup) ->
            authorizer.authorizeRequest(principal, DESCRIBE, IDEMPOTENCY_KEY, lookup.key()),
        (lookup, error) -> createKeyRefusal(lookup.requestId(), error));
    addRule(
        LookupKeyHandle.class,
        (principal, lookup) ->
            authorizer.authorizeRequest(principal, DESCRIBE, IDEMPOTENCY_KEY, lookup.key()),
        (lookup, error) -> createKeyRefusal(lookup.requestId(), error));
    addRule(
        ResolveDatedHandle.class,
        (principal, resolve) ->
            authorizer.authorizeRequest(principal, RESOLVE, IDEMPOTENCY_KEY, resolve.key()),
        (resolve, error) -> createKeyRefusal(resolve.requestId(), error));
    addRule(
        ResolveKey.class,
        (principal, resolve) ->
            authorizer.authorizeRequest(principal, RESOLVE, IDEMPOTENCY_KEY, resolve.key()),
        (resolve, error) -> createKeyRefusal(resolve.requestId(), error));
  }

  private void addAuditRules() {
    addRule(
        ReadCommit.class,
        (principal, read) -> authorizeOnCluster(principal, DESCRIBE),
        CommitEntry::createEmpty);
    // The partition's leader checks READ before it includes the records.
    addRule(
        FindRecords.class,
        (principal, find) -> {
          ErrorCode error = authorizeOnCluster(principal, DESCRIBE);
          return error == ErrorCode.NONE
              ? authorizeOnPartition(principal, DESCRIBE, find.groupId())
              : error;
        },
        FoundRecords::createRefusal);
    addRule(
        ReadMarkers.class,
        (principal, read) -> authorizeOnCluster(principal, READ),
        (read, error) -> MarkerPage.createRefusal(read, error));
    addRule(
        ReadCommits.class,
        (principal, read) -> authorizeOnCluster(principal, READ),
        CommitPage::createRefusal);
    addRule(
        ReadDecisions.class,
        (principal, read) -> authorizeOnCluster(principal, READ),
        (read, error) -> new DecisionStates(read.requestId(), error, List.of(), List.of()));
  }

  /**
   * A backup holds every record, key and SCRAM verifier. Only a principal that may alter the ACLs
   * could read those otherwise.
   */
  private void addBackupRules() {
    for (Class<? extends BackupMessage> type :
        List.of(
            BackupMessage.TakeCut.class,
            BackupMessage.ReadLogs.class,
            BackupMessage.ReadHead.class,
            BackupMessage.ReadKeys.class,
            BackupMessage.ReportPoint.class,
            BackupMessage.ForgetPoint.class,
            BackupMessage.FenceCluster.class)) {
      addRule(
          type,
          (principal, request) -> {
            ErrorCode error = authorizeOnCluster(principal, READ);
            return error == ErrorCode.NONE ? authorizeOnCluster(principal, ALTER) : error;
          },
          (request, error) ->
              new BackupMessage.Refusal(
                  request.requestId(),
                  error,
                  "A backup needs the permissions READ and ALTER on the cluster"));
    }
  }

  private void addAdministrationRules() {
    for (Class<? extends FaultMessage> type :
        List.of(InjectFault.class, ClearFaults.class, GetFaults.class)) {
      addRule(
          type,
          (principal, request) -> authorizeOnCluster(principal, INJECT_FAULTS),
          (request, error) -> new FaultStatus(0, 0, List.of(), error.name()));
    }
    addRule(
        LossMessage.GetLoss.class,
        (principal, request) -> authorizeOnCluster(principal, DESCRIBE),
        (request, error) -> new LossMessage.LossStatus(request.requestId(), error, null));
    addRule(
        LossMessage.AcknowledgeLoss.class,
        (principal, request) -> authorizeOnCluster(principal, ALTER),
        (request, error) -> new LossMessage.LossStatus(request.requestId(), error, null));
    addRule(
        LossMessage.DeclareKeyCutover.class,
        (principal, request) -> authorizeOnCluster(principal, ALTER),
        (request, error) -> new LossMessage.LossStatus(request.requestId(), error, null));
    addRule(
        TraceMessage.TakeTrace.class,
        (principal, take) -> authorizeOnCluster(principal, ALTER),
        (take, error) -> new TraceMessage.Trace(error, 0, List.of()));
    addRule(
        ListOpenTransactions.class,
        (principal, list) -> authorizeOnCluster(principal, DESCRIBE),
        (list, error) -> new OpenTransactionList(list.requestId(), error, List.of(), null));
    addRule(
        GetClientTraffic.class,
        (principal, request) -> authorizeOnCluster(principal, DESCRIBE),
        (request, error) -> new ClientTraffic(request.requestId(), error, List.of()));
    addRule(
        DescribeAccess.class,
        (principal, describe) -> authorizeOnCluster(principal, DESCRIBE),
        (describe, error) ->
            new AccessDescription(describe.requestId(), error, List.of(), List.of()));
    addRule(
        AdminRequest.class,
        (principal, request) -> authorizeOperation(principal, request.operation()),
        (request, error) ->
            new AdminResponse(
                request.requestId(),
                error,
                "No ACL allows this principal to perform "
                    + request.operation().getClass().getSimpleName(),
                0));
    rules.put(
        OrderedAdminRequest.class,
        (connection, message) ->
            admitMessage(connection, ((OrderedAdminRequest) message).request()));
  }

  private ErrorCode authorizeOpen(String principal, OpenProducer open) {
    if (open.transactionalId() != null) {
      return authorizer.authorizeRequest(
          principal, WRITE, TRANSACTIONAL_ID, open.transactionalId());
    }
    // A transaction may commit only a key, as the claims of AtMostOnceConsumer do.
    return authorizer.isAllowedOnAny(principal, WRITE, TOPIC)
            || authorizer.isAllowedOnAny(principal, WRITE, IDEMPOTENCY_KEY)
        ? ErrorCode.NONE
        : authorizer.denyRequest(principal, WRITE, TOPIC, "*");
  }

  private ErrorCode authorizeWrite(String principal, int groupId) {
    return authorizeOnPartition(principal, WRITE, groupId);
  }

  private ErrorCode authorizeOnPartition(String principal, Operation operation, int groupId) {
    PartitionMetadata partition = metadata.getPartition(groupId);
    TopicMetadata topic = partition == null ? null : metadata.getTopic(partition.topicId());
    // The client's metadata may be ahead of this loop's, so an unknown partition is retriable.
    return topic == null
        ? ErrorCode.NOT_LEADER
        : authorizer.authorizeRequest(principal, operation, TOPIC, topic.name());
  }

  private ErrorCode authorizeOperation(String principal, AdminOperation operation) {
    if (!authorizer.isReady() && !authorizer.isUnrestricted(principal)) {
      return ErrorCode.NO_QUORUM;
    } else if (operation instanceof AdminOperation.CreateTopic create) {
      return authorizer.mayCreateTopic(principal, create.name())
          ? ErrorCode.NONE
          : authorizer.denyRequest(principal, CREATE, TOPIC, create.name());
    } else if (operation instanceof AdminOperation.DeleteTopic delete) {
      return authorizer.authorizeRequest(principal, DELETE, TOPIC, delete.name());
    } else if (operation instanceof AdminOperation.AlterQuota) {
      return authorizeOnCluster(principal, ALTER_CONFIGS);
    } else if (operation instanceof AdminOperation.GrowTopic grow) {
      return authorizer.authorizeRequest(principal, ALTER, TOPIC, grow.name());
    } else if (operation instanceof AdminOperation.ConfigureTopic configure) {
      return authorizer.authorizeRequest(principal, ALTER_CONFIGS, TOPIC, configure.name());
    }
    return authorizeOnCluster(principal, ALTER);
  }

  private ErrorCode authorizeOnCluster(String principal, Operation operation) {
    return authorizer.authorizeRequest(principal, operation, CLUSTER, CLUSTER_NAME);
  }

  private static KeyStatus createKeyRefusal(long requestId, ErrorCode error) {
    return new KeyStatus(requestId, error, KeyState.NOT_FOUND, null, 0, 0);
  }

  private void allowAuthenticated(Class<?>... types) {
    for (Class<?> type : types) {
      rules.put(type, (connection, message) -> true);
    }
  }

  private <T extends Message> void addRule(
      Class<T> type,
      BiFunction<String, T, ErrorCode> check,
      BiFunction<T, ErrorCode, Message> createRefusal) {
    rules.put(
        type,
        (connection, message) -> {
          T request = type.cast(message);
          ErrorCode error = check.apply(connection.getPeer().principal(), request);
          if (error != ErrorCode.NONE) {
            connection.send(createRefusal.apply(request, error));
          }
          return error == ErrorCode.NONE;
        });
  }
}
