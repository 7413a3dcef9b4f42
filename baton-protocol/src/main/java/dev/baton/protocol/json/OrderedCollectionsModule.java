package dev.baton.protocol.json;

import com.fasterxml.jackson.databind.AbstractTypeResolver;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.util.AbstractSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Replaces hash collections, whose order differs between JVMs if their keys contain an enum. */
final class OrderedCollectionsModule extends SimpleModule {
  private static final long serialVersionUID = 1;
  private static final Map<Class<?>, Class<?>> ORDERED_TYPES =
      Map.of(
          Set.class,
          LinkedHashSet.class,
          AbstractSet.class,
          LinkedHashSet.class,
          HashSet.class,
          LinkedHashSet.class,
          HashMap.class,
          LinkedHashMap.class);

  @Override
  public void setupModule(SetupContext context) {
    context.addAbstractTypeResolver(
        new AbstractTypeResolver() {
          @Override
          public @Nullable JavaType findTypeMapping(DeserializationConfig config, JavaType type) {
            Class<?> orderedType = ORDERED_TYPES.get(type.getRawClass());
            return orderedType == null ? null : config.constructSpecializedType(type, orderedType);
          }
        });
  }
}
