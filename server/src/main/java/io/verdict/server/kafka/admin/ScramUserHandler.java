package io.verdict.server.kafka.admin;

import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.security.ScramUser;
import io.verdict.protocol.security.ScramVerifier;
import io.verdict.server.kafka.common.PendingResponse;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData.AlterUserScramCredentialsResult;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.CredentialInfo;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.DescribeUserScramCredentialsResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/** Kafka's APIs for SCRAM users. Each credential is changed by itself, not atomically per user. */
final class ScramUserHandler {
  private final KafkaLoop loop;

  private ScramUserHandler(KafkaLoop loop) {
    this.loop = loop;
  }

  static void registerHandlers(KafkaLoop loop) {
    ScramUserHandler handler = new ScramUserHandler(loop);
    loop.registerHandler(
        ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS,
        0,
        0,
        (ApiHandler<DescribeUserScramCredentialsRequestData>) handler::describeUsers);
    loop.registerHandler(
        ApiKeys.ALTER_USER_SCRAM_CREDENTIALS,
        0,
        0,
        (ApiHandler<AlterUserScramCredentialsRequestData>) handler::alterUsers);
  }

  private void describeUsers(KafkaRequest request, DescribeUserScramCredentialsRequestData data) {
    Map<String, DescribeUserScramCredentialsResult> results = new LinkedHashMap<>();
    for (ScramVerifier verifier : loop.getMetadata().getAccess().getVerifiers().values()) {
      results
          .computeIfAbsent(
              verifier.user().name(),
              name -> new DescribeUserScramCredentialsResult().setUser(name))
          .credentialInfos()
          .add(
              new CredentialInfo()
                  .setMechanism(
                      ScramMechanism.fromMechanismName(verifier.user().mechanism()).type())
                  .setIterations(verifier.iterationCount()));
    }
    DescribeUserScramCredentialsResponseData response =
        new DescribeUserScramCredentialsResponseData();
    if (data.users() == null || data.users().isEmpty()) {
      response.results().addAll(results.values());
    } else {
      for (var user : data.users()) {
        response
            .results()
            .add(
                results.getOrDefault(
                    user.name(),
                    new DescribeUserScramCredentialsResult()
                        .setUser(user.name())
                        .setErrorCode(Errors.RESOURCE_NOT_FOUND.code())));
      }
    }
    request.sendResponse(response);
  }

  private void alterUsers(KafkaRequest request, AlterUserScramCredentialsRequestData data) {
    Map<String, ApiError> errorsByUser = new LinkedHashMap<>();
    AdminForwarder forwarder = new AdminForwarder(request);
    PendingResponse pending =
        new PendingResponse(() -> request.sendResponse(createResponse(errorsByUser)));
    for (var deletion : data.deletions()) {
      sendOperation(
          forwarder,
          () -> new AdminOperation.DeleteUser(createUser(deletion.name(), deletion.mechanism())),
          pending.addPart(
              error ->
                  errorsByUser.merge(deletion.name(), error, ScramUserHandler::selectFailure)));
    }
    for (var update : data.upsertions()) {
      sendOperation(
          forwarder,
          () ->
              new AdminOperation.SetUser(
                  ScramVerifier.fromSaltedPassword(
                      createUser(update.name(), update.mechanism()),
                      update.salt(),
                      update.saltedPassword(),
                      update.iterations())),
          pending.addPart(
              error -> errorsByUser.merge(update.name(), error, ScramUserHandler::selectFailure)));
    }
    pending.completePart();
  }

  private void sendOperation(
      AdminForwarder forwarder, Supplier<AdminOperation> operation, Consumer<ApiError> callback) {
    try {
      forwarder.sendOperation(
          operation.get(),
          /* validateOnly= */ false,
          AdminForwarder.DEFAULT_TIMEOUT_MILLIS,
          callback);
    } catch (IllegalArgumentException invalid) {
      callback.accept(new ApiError(Errors.UNACCEPTABLE_CREDENTIAL, invalid.getMessage()));
    }
  }

  private static ScramUser createUser(String name, byte mechanism) {
    return new ScramUser(name, ScramMechanism.fromType(mechanism).mechanismName());
  }

  private static ApiError selectFailure(ApiError first, ApiError second) {
    return first.isFailure() ? first : second;
  }

  private static AlterUserScramCredentialsResponseData createResponse(
      Map<String, ApiError> errorsByUser) {
    AlterUserScramCredentialsResponseData response = new AlterUserScramCredentialsResponseData();
    errorsByUser.forEach(
        (name, error) ->
            response
                .results()
                .add(
                    new AlterUserScramCredentialsResult()
                        .setUser(name)
                        .setErrorCode(error.error().code())
                        .setErrorMessage(error.message())));
    return response;
  }
}
