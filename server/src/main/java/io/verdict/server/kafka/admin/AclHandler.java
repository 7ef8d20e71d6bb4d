package io.verdict.server.kafka.admin;

import com.google.common.base.Enums;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.server.kafka.common.PendingResponse;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.CreateAclsResponseData.AclCreationResult;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsResponseData.DeleteAclsFilterResult;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsResponse;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;

/** Kafka's ACL APIs. They neither show nor delete the ACLs that Kafka's model cannot express. */
final class AclHandler {
  /** Each ACL is one admin request, of which a loop forwards a bounded number at a time. */
  private static final int MAX_ACLS_PER_REQUEST = 500;

  /** An attempt takes up to 2.4 s, so they end before a client's default request timeout. */
  private static final int MAX_CONFIRMATION_ATTEMPTS = 8;

  private static final String ANY_HOST = "*";

  private final KafkaLoop loop;

  private AclHandler(KafkaLoop loop) {
    this.loop = loop;
  }

  static void registerHandlers(KafkaLoop loop) {
    AclHandler handler = new AclHandler(loop);
    loop.registerHandler(
        ApiKeys.DESCRIBE_ACLS, 1, 3, (ApiHandler<DescribeAclsRequestData>) handler::describeAcls);
    loop.registerHandler(
        ApiKeys.CREATE_ACLS, 1, 3, (ApiHandler<CreateAclsRequestData>) handler::createAcls);
    loop.registerHandler(
        ApiKeys.DELETE_ACLS, 1, 3, (ApiHandler<DeleteAclsRequestData>) handler::deleteAcls);
  }

  private void describeAcls(KafkaRequest request, DescribeAclsRequestData data) {
    AclBindingFilter filter =
        DescribeAclsRequest.parse(
                MessageUtil.toByteBufferAccessor(data, request.getVersion()), request.getVersion())
            .filter();
    request.sendResponse(
        new DescribeAclsResponseData()
            .setErrorMessage(null)
            .setResources(DescribeAclsResponse.aclsResources(findBindings(filter))));
  }

  private void createAcls(KafkaRequest request, CreateAclsRequestData data) {
    checkCount(data.creations().size());
    List<AclBinding> bindings =
        data.creations().stream().map(CreateAclsRequest::aclBinding).toList();
    CreateAclsResponseData response = new CreateAclsResponseData();
    AdminForwarder forwarder = new AdminForwarder(request);
    PendingResponse pending = new PendingResponse(() -> request.sendResponse(response));
    for (AclBinding binding : bindings) {
      AclCreationResult result = new AclCreationResult();
      response.results().add(result);
      Consumer<ApiError> callback =
          pending.addPart(
              error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
      try {
        sendOperation(forwarder, new AdminOperation.CreateAcls(List.of(toAcl(binding))), callback);
      } catch (IllegalArgumentException invalid) {
        callback.accept(new ApiError(Errors.INVALID_REQUEST, invalid.getMessage()));
      }
    }
    pending.completePart();
  }

  private void deleteAcls(KafkaRequest request, DeleteAclsRequestData data) {
    checkCount(data.filters().size());
    List<AclBindingFilter> filters =
        new DeleteAclsRequest.Builder(data).build(request.getVersion()).filters();
    deleteAfterConfirmation(request, filters, MAX_CONFIRMATION_ATTEMPTS);
  }

  /** The filters are matched on this broker, whose metadata must have every acknowledged ACL. */
  private void deleteAfterConfirmation(
      KafkaRequest request, List<AclBindingFilter> filters, int remainingAttempts) {
    loop.getContext()
        .cluster()
        .confirmMetadata(
            isConfirmed -> {
              if (isConfirmed) {
                deleteMatchingAcls(request, filters);
              } else if (remainingAttempts > 1) {
                deleteAfterConfirmation(request, filters, remainingAttempts - 1);
              } else {
                DeleteAclsFilterResult timeout =
                    new DeleteAclsFilterResult()
                        .setErrorCode(Errors.REQUEST_TIMED_OUT.code())
                        .setErrorMessage("The metadata leader did not confirm this broker's ACLs");
                request.sendResponse(
                    new DeleteAclsResponseData()
                        .setFilterResults(Collections.nCopies(filters.size(), timeout)));
              }
            });
  }

  private void deleteMatchingAcls(KafkaRequest request, List<AclBindingFilter> filters) {
    DeleteAclsResponseData response = new DeleteAclsResponseData();
    AdminForwarder forwarder = new AdminForwarder(request);
    PendingResponse pending = new PendingResponse(() -> request.sendResponse(response));
    Set<AclBinding> deletedBindings = new LinkedHashSet<>();
    for (AclBindingFilter filter : filters) {
      DeleteAclsFilterResult result = new DeleteAclsFilterResult().setErrorMessage(null);
      response.filterResults().add(result);
      for (AclBinding binding : findBindings(filter)) {
        if (deletedBindings.add(binding)) {
          sendOperation(
              forwarder,
              new AdminOperation.DeleteAcls(List.of(toAcl(binding))),
              pending.addPart(
                  error ->
                      result.matchingAcls().add(DeleteAclsResponse.matchingAcl(binding, error))));
        }
      }
    }
    pending.completePart();
  }

  private void sendOperation(
      AdminForwarder forwarder, AdminOperation operation, Consumer<ApiError> callback) {
    forwarder.sendOperation(
        operation, /* validateOnly= */ false, AdminForwarder.DEFAULT_TIMEOUT_MILLIS, callback);
  }

  private List<AclBinding> findBindings(AclBindingFilter filter) {
    return loop.getMetadata().getAccess().getAcls().stream()
        .map(AclHandler::toBinding)
        .filter(binding -> !binding.isUnknown() && filter.matches(binding))
        .toList();
  }

  private static void checkCount(int count) {
    if (count > MAX_ACLS_PER_REQUEST) {
      throw new IllegalArgumentException(
          "Request has %d ACLs or filters; the limit is %d".formatted(count, MAX_ACLS_PER_REQUEST));
    }
  }

  private static AclBinding toBinding(Acl acl) {
    return new AclBinding(
        new ResourcePattern(
            org.apache.kafka.common.resource.ResourceType.fromString(acl.resourceType().name()),
            acl.resourceName(),
            acl.prefixed() ? PatternType.PREFIXED : PatternType.LITERAL),
        new AccessControlEntry(
            acl.principal(),
            ANY_HOST,
            AclOperation.fromString(acl.operation().name()),
            acl.denied() ? AclPermissionType.DENY : AclPermissionType.ALLOW));
  }

  private static Acl toAcl(AclBinding binding) {
    AccessControlEntry entry = binding.entry();
    ResourcePattern pattern = binding.pattern();
    Operation operation = Enums.getIfPresent(Operation.class, entry.operation().name()).orNull();
    ResourceType type =
        Enums.getIfPresent(ResourceType.class, pattern.resourceType().name()).orNull();
    if (operation == null
        || type == null
        || binding.isUnknown()
        || !entry.host().equals(ANY_HOST)) {
      throw new IllegalArgumentException(
          "The operation or resource type is not supported, or the host is not '*': " + binding);
    }
    return new Acl(
        entry.principal(),
        operation,
        type,
        pattern.name(),
        pattern.patternType() == PatternType.PREFIXED,
        entry.permissionType() == AclPermissionType.DENY);
  }
}
