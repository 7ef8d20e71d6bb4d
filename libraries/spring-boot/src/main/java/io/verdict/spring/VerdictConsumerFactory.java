package io.verdict.spring;

import io.verdict.client.kafka.ConsumerDefaults;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;
import org.springframework.util.ReflectionUtils;

/** Adds {@link ConsumerDefaults} last, because they depend on each listener's own properties. */
final class VerdictConsumerFactory<K, V> extends DefaultKafkaConsumerFactory<K, V> {
  private VerdictConsumerFactory(Map<String, Object> properties) {
    super(properties);
  }

  /** As {@link VerdictProducerFactory#replaceFactory}. */
  static <K, V> VerdictConsumerFactory<K, V> replaceFactory(ConsumerFactory<K, V> original) {
    VerdictConsumerFactory<K, V> replacement =
        new VerdictConsumerFactory<>(original.getConfigurationProperties());
    ReflectionUtils.shallowCopyFieldState(original, replacement);
    original.getListeners().forEach(replacement::addListener);
    original.getPostProcessors().forEach(replacement::addPostProcessor);
    return replacement;
  }

  @Override
  protected Consumer<K, V> createRawConsumer(Map<String, Object> properties) {
    Map<String, Object> settings = new HashMap<>(properties);
    settings.putAll(ConsumerDefaults.resolveSettings(properties));
    return super.createRawConsumer(settings);
  }
}
