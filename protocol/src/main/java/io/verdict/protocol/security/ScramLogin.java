package io.verdict.protocol.security;

import java.security.NoSuchAlgorithmException;
import java.util.Map;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.sasl.SaslClient;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramSaslClient;

/** A client's SCRAM user and password. {@link Password} hides its value when printed. */
public record ScramLogin(ScramUser user, Password password) {
  @SuppressWarnings("UnusedException") // The parser's messages quote the text, which is secret.
  static ScramLogin parse(String mechanism, Password jaasConfig) {
    String expected =
        "sasl.jaas.config must be of the form org.apache.kafka.common.security.scram."
            + "ScramLoginModule required username=\"NAME\" password=\"PASSWORD\";";
    Map<String, ?> options;
    try {
      options =
          JaasContext.loadClientContext(Map.of(SaslConfigs.SASL_JAAS_CONFIG, jaasConfig))
              .configurationEntries()
              .get(0)
              .getOptions();
    } catch (IllegalArgumentException | KafkaException exception) {
      throw new IllegalArgumentException(expected);
    }
    if (options.get("username") instanceof String name
        && options.get("password") instanceof String password) {
      return new ScramLogin(new ScramUser(name, mechanism), new Password(password));
    }
    throw new IllegalArgumentException(expected);
  }

  /** Returns the client's side of one exchange. */
  public SaslClient createSaslClient() throws NoSuchAlgorithmException {
    return new ScramSaslClient(
        ScramMechanism.forMechanismName(user.mechanism()), this::answerCallbacks);
  }

  private void answerCallbacks(Callback[] callbacks) {
    for (Callback callback : callbacks) {
      if (callback instanceof NameCallback name) {
        name.setName(user.name());
      } else if (callback instanceof PasswordCallback secret) {
        secret.setPassword(password.value().toCharArray());
      }
    }
  }
}
