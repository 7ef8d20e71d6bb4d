package io.verdict.server.group;

import io.verdict.server.runtime.LoopContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.server.authorizer.AclCreateResult;
import org.apache.kafka.server.authorizer.AclDeleteResult;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.server.authorizer.AuthorizerServerInfo;

/** Lets Kafka's state machine match a subscription pattern only against permitted topics. */
record TopicAuthorizer(LoopContext context) implements Authorizer {
  @Override
  public List<AuthorizationResult> authorize(
      AuthorizableRequestContext client, List<Action> actions) {
    RequestValidator validator = new RequestValidator(context, client.principal().getName());
    return actions.stream()
        .map(
            action ->
                action.operation() == AclOperation.DESCRIBE
                    && validator.mayDescribeTopic(action.resourcePattern().name()))
        .map(isAllowed -> isAllowed ? AuthorizationResult.ALLOWED : AuthorizationResult.DENIED)
        .toList();
  }

  @Override
  public Map<Endpoint, ? extends CompletionStage<Void>> start(AuthorizerServerInfo serverInfo) {
    return Map.of();
  }

  @Override
  public List<? extends CompletionStage<AclCreateResult>> createAcls(
      AuthorizableRequestContext client, List<AclBinding> bindings) {
    throw new UnsupportedOperationException("ACLs are kept in the metadata log");
  }

  @Override
  public List<? extends CompletionStage<AclDeleteResult>> deleteAcls(
      AuthorizableRequestContext client, List<AclBindingFilter> filters) {
    throw new UnsupportedOperationException("ACLs are kept in the metadata log");
  }

  @Override
  public Iterable<AclBinding> acls(AclBindingFilter filter) {
    throw new UnsupportedOperationException("ACLs are kept in the metadata log");
  }

  @Override
  public void configure(Map<String, ?> settings) {}

  @Override
  public void close() {}
}
