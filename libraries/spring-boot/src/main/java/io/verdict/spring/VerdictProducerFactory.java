package io.verdict.spring;

import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.serialization.Serializer;
import org.jspecify.annotations.Nullable;
import org.springframework.kafka.core.DefaultKafkaProducerFactory;
import org.springframework.kafka.core.ProducerFactory;
import org.springframework.kafka.core.ProducerPostProcessor;
import org.springframework.util.ReflectionUtils;

/** A producer factory whose transactional producers are native. The others remain Kafka's. */
public class VerdictProducerFactory<K, V> extends DefaultKafkaProducerFactory<K, V> {
  /** Is shared with copies, and may be set after they and their producers have been created. */
  private AtomicBoolean awaitsListenerSends = new AtomicBoolean();

  public VerdictProducerFactory(Map<String, Object> properties) {
    super(properties);
  }

  public VerdictProducerFactory(
      Map<String, Object> properties, Serializer<K> keySerializer, Serializer<V> valueSerializer) {
    super(properties, keySerializer, valueSerializer);
  }

  /**
   * Takes over an unused factory. Non-final fields are copied because some settings have no getter.
   */
  static <K, V> VerdictProducerFactory<K, V> replaceFactory(ProducerFactory<K, V> original) {
    VerdictProducerFactory<K, V> replacement =
        new VerdictProducerFactory<>(original.getConfigurationProperties());
    ReflectionUtils.shallowCopyFieldState(original, replacement);
    original.getListeners().forEach(replacement::addListener);
    original.getPostProcessors().forEach(replacement::addPostProcessor);
    return replacement;
  }

  @Override
  public Producer<K, V> createProducer(@Nullable String transactionIdPrefix) {
    return RollbackGuard.guardProducer(() -> super.createProducer(transactionIdPrefix));
  }

  @Override
  public ProducerFactory<K, V> copyWithConfigurationOverride(Map<String, Object> overrides) {
    VerdictProducerFactory<K, V> copy =
        replaceFactory(super.copyWithConfigurationOverride(overrides));
    copy.awaitsListenerSends = awaitsListenerSends;
    return copy;
  }

  /** Makes listeners wait for their sends, as they always do if this factory is transactional. */
  void awaitListenerSends() {
    awaitsListenerSends.set(true);
  }

  @Override
  protected Producer<K, V> createRawProducer(Map<String, Object> properties) {
    if (properties.get("transactional.id") == null) {
      return ListenerSendInterceptor.wrapProducer(
          super.createRawProducer(properties),
          () -> transactionCapable() || awaitsListenerSends.get());
    }
    Producer<K, V> producer =
        new SpringProducer<>(properties, getKeySerializer(), getValueSerializer());
    for (ProducerPostProcessor<K, V> postProcessor : getPostProcessors()) {
      producer = postProcessor.apply(producer);
    }
    return producer;
  }
}
