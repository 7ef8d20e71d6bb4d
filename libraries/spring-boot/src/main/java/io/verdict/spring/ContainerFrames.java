package io.verdict.spring;

import java.util.List;
import org.springframework.kafka.listener.KafkaMessageListenerContainer;

/** The current thread's stack is the only record of what a listener container is doing. */
final class ContainerFrames {
  private ContainerFrames() {}

  /** Returns the names of the container's running methods, innermost first. */
  static List<String> listMethodNames() {
    String containerClassName = KafkaMessageListenerContainer.class.getName();
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .filter(frame -> frame.getClassName().startsWith(containerClassName))
                    .map(StackWalker.StackFrame::getMethodName)
                    .toList());
  }
}
