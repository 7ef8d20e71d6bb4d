package io.verdict.protocol.codec;

import io.verdict.protocol.codec.CompositeFormats.EnumFormat;
import io.verdict.protocol.codec.CompositeFormats.ListFormat;
import io.verdict.protocol.codec.CompositeFormats.MapFormat;
import io.verdict.protocol.codec.CompositeFormats.NullableFormat;
import io.verdict.protocol.codec.CompositeFormats.ProxyFormat;
import io.verdict.protocol.codec.CompositeFormats.UnionFormat;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives formats from type declarations, and rejects the types that have none. */
final class FormatResolver {
  private static final int MAX_TAG = 1023;

  private final Map<Class<?>, RecordFormat> recordFormats = new HashMap<>();

  Format resolveClass(Class<?> type) {
    if (Proxied.class.isAssignableFrom(type)) {
      return new ProxyFormat(resolveClass(getProxyType(type)));
    }
    if (type.isRecord()) {
      return resolveRecord(type);
    }
    if (type.isEnum()) {
      return new EnumFormat(getName(type), (Enum<?>[]) type.getEnumConstants());
    }
    if (type.isInterface() && type.isSealed()) {
      Map<Integer, Class<?>> recordsByTag = new HashMap<>();
      for (Class<?> recordType : findRecords(type)) {
        Tag tag = recordType.getAnnotation(Tag.class);
        if (tag == null
            || tag.value() < 0
            || tag.value() > MAX_TAG
            || recordsByTag.putIfAbsent(tag.value(), recordType) != null) {
          throw new IllegalArgumentException(
              "%s needs a @Tag from 0 to %d that is unique in %s"
                  .formatted(getName(recordType), MAX_TAG, getName(type)));
        }
      }
      return resolveUnion(type, recordsByTag);
    }
    Class<?> unboxedType = MethodType.methodType(type).unwrap().returnType();
    for (ScalarFormat scalar : ScalarFormat.values()) {
      if (scalar.type == unboxedType) {
        return scalar;
      }
    }
    throw new IllegalArgumentException("Codec does not support " + type.getTypeName());
  }

  Format resolveUnion(Class<?> type, Map<Integer, ? extends Class<?>> subtypesByTag) {
    @Nullable Format[] formatsByTag = new Format[Collections.max(subtypesByTag.keySet()) + 1];
    IdentityHashMap<Class<?>, Integer> tagsByClass = new IdentityHashMap<>();
    subtypesByTag.forEach(
        (tag, subtype) -> {
          formatsByTag[tag] = resolveClass(subtype);
          findRecords(subtype).forEach(recordType -> tagsByClass.put(recordType, tag));
        });
    return new UnionFormat(getName(type), formatsByTag, tagsByClass);
  }

  private static Class<?> getProxyType(Class<?> type) {
    try {
      return type.getMethod("createProxy").getReturnType();
    } catch (NoSuchMethodException e) {
      throw new LinkageError(getName(type) + " lacks createProxy", e);
    }
  }

  private RecordFormat resolveRecord(Class<?> type) {
    RecordFormat format = recordFormats.get(type);
    if (format == null) {
      format = new RecordFormat(getName(type), type);
      recordFormats.put(type, format);
      for (RecordComponent component : type.getRecordComponents()) {
        try {
          format.addComponent(component, resolveComponent(component));
        } catch (IllegalArgumentException cause) {
          throw new IllegalArgumentException(
              getName(type) + "." + component.getName() + ": " + cause.getMessage(), cause);
        }
      }
    }
    return format;
  }

  private Format resolveComponent(RecordComponent component) {
    Format format = resolveAnnotatedType(component.getAnnotatedType());
    TaggedField field = component.getAnnotation(TaggedField.class);
    if (field == null) {
      return format;
    }
    if (field.value() < 0 || field.value() > MAX_TAG) {
      throw new IllegalArgumentException("@TaggedField must be from 0 to " + MAX_TAG);
    }
    return TaggedFieldFormat.createFormat(field.value(), format);
  }

  private Format resolveAnnotatedType(AnnotatedType annotatedType) {
    Format format = resolveNonNullType(annotatedType);
    return annotatedType.isAnnotationPresent(Nullable.class) ? new NullableFormat(format) : format;
  }

  private Format resolveNonNullType(AnnotatedType annotatedType) {
    if (annotatedType.getType() instanceof Class<?> type) {
      return resolveClass(type);
    }
    if (annotatedType instanceof AnnotatedParameterizedType annotated
        && annotated.getType() instanceof ParameterizedType type) {
      AnnotatedType[] arguments = annotated.getAnnotatedActualTypeArguments();
      if (type.getRawType().equals(List.class)) {
        return new ListFormat(resolveAnnotatedType(arguments[0]));
      }
      if (type.getRawType().equals(Map.class)) {
        return new MapFormat(
            resolveAnnotatedType(arguments[0]), resolveAnnotatedType(arguments[1]));
      }
    }
    throw new IllegalArgumentException("Codec does not support " + annotatedType.getType());
  }

  /** Returns the records that {@code type} permits, directly or through sealed subinterfaces. */
  private static Set<Class<?>> findRecords(Class<?> type) {
    if (type.isRecord()) {
      return Set.of(type);
    }
    if (!type.isInterface() || !type.isSealed()) {
      throw new IllegalArgumentException(
          getName(type) + " is neither a record nor a sealed interface");
    }
    Set<Class<?>> recordTypes = new LinkedHashSet<>();
    for (Class<?> subtype : type.getPermittedSubclasses()) {
      recordTypes.addAll(findRecords(subtype));
    }
    return recordTypes;
  }

  private static String getName(Class<?> type) {
    return type.getName().substring(type.getName().lastIndexOf('.') + 1).replace('$', '.');
  }
}
