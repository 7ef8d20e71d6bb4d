package io.verdict.server.kafka.group.membership;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.server.authorizer.AclCreateResult;
import org.apache.kafka.server.authorizer.AclDeleteResult;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.server.authorizer.AuthorizerServerInfo;

/**
 * Reports the principal for which Kafka's state machine matches subscription patterns, and allows
 * every topic. The ACLs are confined to the event loop, where {@link PatternResolver} applies them.
 */
public record TopicAuthorizer(Consumer<String> onPrincipal) implements Authorizer {
  @Override
  public List<AuthorizationResult> authorize(
      AuthorizableRequestContext client, List<Action> actions) {
    onPrincipal.accept(client.principal().getName());
    return Collections.nCopies(actions.size(), AuthorizationResult.ALLOWED);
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
