package io.verdict.server.kafka.common;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection.Element;
import org.jspecify.annotations.Nullable;

/**
 * Fills the hash tables in Kafka's messages with keys that a client chose. If those collide,
 * growing such a table or removing all its elements takes cubic time, and filling it quadratic
 * time.
 */
public final class KafkaTables {
  private KafkaTables() {}

  /** Empties {@code table}, and lets it take {@code count} elements without growing. */
  public static void reserveCapacity(ImplicitLinkedHashCollection<?> table, int count) {
    // A table grows when it gets the last of the elements that it was sized for.
    table.clear(count + 1);
  }

  /**
   * Adds to a response's table with reserved capacity in constant time. The element is hashed by
   * its position, so the table can be iterated, but not searched.
   */
  public static <E extends Element> void appendByIndex(
      ImplicitLinkedHashCollection<E> table, IntFunction<E> setIndex, int index) {
    table.add(setIndex.apply(table.size()));
    var unused = setIndex.apply(index);
  }

  /** As {@link #appendByIndex}, for up to 65,536 elements. */
  public static <E extends Element> void appendByName(
      ImplicitLinkedHashCollection<E> table,
      Function<@Nullable String, E> setName,
      @Nullable String name) {
    appendWithName(table, setName.apply(name), setName, name);
  }

  /**
   * Adds to a list, or to a table with reserved capacity. The topics of the APIs that admit all of
   * a cluster's topics are added as by {@link #appendByName}.
   */
  public static <E> void appendElement(Collection<E> elements, E element) {
    if (element instanceof TopicProduceData topic) {
      Uuid topicId = topic.topicId();
      appendWithName(elements, element, topic.setTopicId(Uuid.ZERO_UUID)::setName, topic.name());
      topic.setTopicId(topicId);
    } else if (element instanceof TopicProduceResponse topic) {
      Uuid topicId = topic.topicId();
      appendWithName(elements, element, topic.setTopicId(Uuid.ZERO_UUID)::setName, topic.name());
      topic.setTopicId(topicId);
    } else if (element instanceof AddPartitionsToTxnTopic topic) {
      appendWithName(elements, element, topic::setName, topic.name());
    } else if (element instanceof AddPartitionsToTxnTopicResult topic) {
      appendWithName(elements, element, topic::setName, topic.name());
    } else if (element instanceof OffsetForLeaderTopic topic) {
      appendWithName(elements, element, topic::setTopic, topic.topic());
    } else if (element instanceof OffsetForLeaderTopicResult topic) {
      appendWithName(elements, element, topic::setTopic, topic.topic());
    } else if (element instanceof DeleteRecordsTopicResult topic) {
      appendWithName(elements, element, topic::setName, topic.name());
    } else {
      elements.add(element);
    }
  }

  private static <E> void appendWithName(
      Collection<E> elements,
      E element,
      Function<@Nullable String, ?> setName,
      @Nullable String name) {
    var unused = setName.apply(String.valueOf((char) elements.size()));
    elements.add(element);
    unused = setName.apply(name);
  }

  /** Empties a list or a table, and returns its elements, which another table may then take. */
  public static <E> List<E> takeElements(Collection<E> elements) {
    List<E> taken = new ArrayList<>(elements);
    if (elements instanceof ImplicitLinkedHashCollection<?> table) {
      reserveCapacity(table, taken.size());
      for (E element : taken) {
        ((Element) element).setPrev(ImplicitLinkedHashCollection.INVALID_INDEX);
        ((Element) element).setNext(ImplicitLinkedHashCollection.INVALID_INDEX);
      }
    } else {
      elements.clear();
    }
    return taken;
  }

  /** Adds to a list or a table. */
  public static <E> void addElements(Collection<E> elements, List<E> added) {
    if (elements instanceof ImplicitLinkedHashCollection<?> table) {
      List<E> present = elements.isEmpty() ? List.of() : takeElements(elements);
      reserveCapacity(table, present.size() + added.size());
      present.forEach(element -> appendElement(elements, element));
    }
    added.forEach(element -> appendElement(elements, element));
  }
}
