package dev.baton.sdk.mapping;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.module.SimpleModule;
import dev.baton.protocol.json.JsonCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link RequiredPrimitives}' refusal to every class that a type can contain, before any
 * value exists. A new mapper visits those classes when it builds the type's deserializer.
 */
@SuppressWarnings("serial") // A mapper is never serialized.
final class TypeRule extends BeanDeserializerModifier {
  private final Queue<Class<?>> unvisitedTypes = new ArrayDeque<>();
  private final Set<Class<?>> subtypes = new HashSet<>();
  private final List<String> refusals = new ArrayList<>();

  private TypeRule() {}

  static Optional<String> findRefusal(Class<?> type) {
    var rule = new TypeRule();
    ObjectMapper mapper =
        JsonCodec.PAYLOAD
            .createMapperBuilder()
            .addModule(new SimpleModule("type-rule").setDeserializerModifier(rule))
            .build();
    for (Class<?> next = type; next != null; next = rule.unvisitedTypes.poll()) {
      var unused = mapper.readerFor(next);
    }
    return rule.refusals.stream().findFirst();
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> deserializer) {
    addSubtypes(config, description.getClassInfo());
    for (BeanPropertyDefinition property : description.findProperties()) {
      addSubtypes(config, property.getMutator());
    }
    if (deserializer instanceof BeanDeserializerBase bean) {
      refusals.addAll(new RequiredPrimitives(config, description, bean).getRefusals());
    }
    return deserializer;
  }

  /** Jackson builds the deserializer of a subtype only when it meets a value of it. */
  private void addSubtypes(DeserializationConfig config, @Nullable Annotated element) {
    List<NamedType> declaredTypes =
        element == null ? null : config.getAnnotationIntrospector().findSubtypes(element);
    if (declaredTypes != null) {
      declaredTypes.stream()
          .map(NamedType::getType)
          .filter(subtypes::add)
          .forEach(unvisitedTypes::add);
    }
  }
}
