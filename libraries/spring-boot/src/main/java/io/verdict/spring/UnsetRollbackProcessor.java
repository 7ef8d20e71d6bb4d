package io.verdict.spring;

import org.springframework.kafka.listener.DefaultAfterRollbackProcessor;

/**
 * Marks the containers of a factory for which the application has chosen no processor. {@link
 * VerdictErrorHandler} replaces it with one that stops its container. In an unmanaged container it
 * behaves like Spring's default.
 */
final class UnsetRollbackProcessor<K, V> extends DefaultAfterRollbackProcessor<K, V> {}
