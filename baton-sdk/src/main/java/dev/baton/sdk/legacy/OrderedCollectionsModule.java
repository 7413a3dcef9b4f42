package dev.baton.sdk.legacy;

import com.fasterxml.jackson.databind.AbstractTypeResolver;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.google.common.primitives.Primitives;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Replaces hash collections whose order may differ between JVMs, as when their keys contain an
 * enum. The others keep their hash order, on which workers with either mapping agree. For most sets
 * that depends on their elements, so {@link SetOrderModule} restores it after they are read.
 */
final class OrderedCollectionsModule extends SimpleModule {
  private static final long serialVersionUID = 1;
  private static final Map<Class<?>, Class<?>> ORDERED_TYPES =
      Map.of(
          Set.class,
          JsonOrderSet.class,
          AbstractSet.class,
          JsonOrderSet.class,
          HashSet.class,
          JsonOrderSet.class,
          HashMap.class,
          LinkedHashMap.class);
  private static final Set<Class<?>> STABLE_HASH_TYPES =
      Set.of(String.class, BigDecimal.class, BigInteger.class, UUID.class, URI.class);

  /** Tells a replaced hash set from a declared {@link LinkedHashSet}. */
  static final class JsonOrderSet<E> extends LinkedHashSet<E> {
    private static final long serialVersionUID = 1;
  }

  /** Tells a replaced hash map whose keys have stable hash codes from a {@link LinkedHashMap}. */
  static final class JsonOrderMap<K, V> extends LinkedHashMap<K, V> {
    private static final long serialVersionUID = 1;
  }

  /** Returns whether {@code type} is a hash set that this module replaces, or the replacement. */
  static boolean isReplacedSet(JavaType type) {
    return (type.hasRawClass(HashSet.class) || type.hasRawClass(JsonOrderSet.class))
        && !hasComparableElements(type);
  }

  static boolean hasStableHashCode(DeserializationConfig config, JavaType type) {
    return hasStableHashCode(config, type, new HashSet<>());
  }

  /** A hash set orders these without their identity, however their hash codes collide. */
  private static boolean hasComparableElements(JavaType setType) {
    Class<?> elementType = setType.containedTypeOrUnknown(0).getRawClass();
    return elementType == String.class || Primitives.isWrapperType(elementType);
  }

  /** A map of such values cannot be copied, because Jackson adds forward references later. */
  private static boolean hasObjectId(DeserializationConfig config, JavaType type) {
    return config
            .getAnnotationIntrospector()
            .findObjectIdInfo(config.introspectClassAnnotations(type).getClassInfo())
        != null;
  }

  @Override
  public void setupModule(SetupContext context) {
    context.addAbstractTypeResolver(
        new AbstractTypeResolver() {
          @Override
          public @Nullable JavaType findTypeMapping(DeserializationConfig config, JavaType type) {
            Class<?> orderedType = ORDERED_TYPES.get(type.getRawClass());
            if (orderedType == null || hasComparableElements(type)) {
              return null;
            }
            if (type.isMapLikeType() && hasStableHashCode(config, type.getKeyType())) {
              return hasObjectId(config, type.getContentType())
                  ? null
                  : config.constructSpecializedType(type, JsonOrderMap.class);
            }
            return config.constructSpecializedType(type, orderedType);
          }
        });
  }

  /** Returns true if a value of {@code type} is known to have the same hash code in every JVM. */
  private static boolean hasStableHashCode(
      DeserializationConfig config, JavaType type, Set<Class<?>> visitedRecords) {
    Class<?> rawType = Primitives.unwrap(type.getRawClass());
    if (rawType.isRecord()) {
      return !visitedRecords.add(rawType)
          || Arrays.stream(rawType.getRecordComponents())
              .map(component -> config.getTypeFactory().constructType(component.getGenericType()))
              .allMatch(componentType -> hasStableHashCode(config, componentType, visitedRecords));
    }
    if (rawType == List.class || rawType == Set.class) {
      return hasStableHashCode(config, type.getContentType(), visitedRecords);
    }
    return rawType.isPrimitive()
        || STABLE_HASH_TYPES.contains(rawType)
        || (rawType.getPackageName().equals("java.time")
            && !rawType.isEnum()
            && !rawType.isArray());
  }
}
