package dev.baton.protocol.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.deser.std.NumberDeserializers;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.google.common.base.Defaults;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an object that leaves a primitive field or setter property at 0 or false by omitting it.
 * Jackson checks only constructor parameters. Any other initial value is a declared default. A
 * property that serialization omits is optional, so that a type can read its own JSON.
 */
@SuppressWarnings("serial") // A mapper is never serialized.
final class RequiredPrimitivesModifier extends BeanDeserializerModifier {
  /** The context attribute with the primitive properties that the current object's JSON has set. */
  private record AssignedNames(Set<String> names) {}

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> deserializer) {

    if (!(deserializer instanceof BeanDeserializer bean)) {
      return deserializer;
    }
    Set<String> requiredNames = findRequiredNames(description, bean);
    allowAbsentParameters(config, bean, requiredNames);
    Map<String, AnnotatedMember> accessorsByName = new LinkedHashMap<>();
    for (BeanPropertyDefinition property : description.findProperties()) {
      if (requiredNames.contains(property.getName())
          && !property.hasConstructorParameter()
          && property.couldSerialize()
          && property.getRawPrimaryType().isPrimitive()) {
        property.getAccessor().fixAccess(/* force= */ false);
        accessorsByName.put(property.getName(), property.getAccessor());
      }
    }
    return accessorsByName.isEmpty()
        ? deserializer
        : new ObjectChecker(deserializer, accessorsByName);
  }

  /** Returns the properties that are neither ignored nor included as {@code NON_DEFAULT}. */
  private static Set<String> findRequiredNames(BeanDescription description, BeanDeserializer bean) {
    JsonInclude.Value classInclusion = description.findPropertyInclusion(JsonInclude.Value.empty());
    Set<String> names = new HashSet<>();
    for (BeanPropertyDefinition property : description.findProperties()) {
      JsonInclude.Value inclusion =
          property.couldSerialize()
              ? classInclusion.withOverrides(property.findInclusion())
              : classInclusion;
      if (bean.hasProperty(property.getName())
          && !description.getIgnoredPropertyNames().contains(property.getName())
          && !bean.findProperty(property.getName()).isIgnorable()
          && inclusion.getValueInclusion() != JsonInclude.Include.NON_DEFAULT) {
        names.add(property.getName());
      }
    }
    return names;
  }

  private static void allowAbsentParameters(
      DeserializationConfig config, BeanDeserializer bean, Set<String> requiredNames) {
    SettableBeanProperty[] parameters = bean.getValueInstantiator().getFromObjectArguments(config);
    for (int index = 0; parameters != null && index < parameters.length; index++) {
      SettableBeanProperty parameter = parameters[index];
      Class<?> type = parameter.getType().getRawClass();
      if (type.isPrimitive() && !requiredNames.contains(parameter.getName())) {
        JsonDeserializer<?> delegate =
            parameter.hasValueDeserializer()
                ? parameter.getValueDeserializer()
                : NumberDeserializers.find(type, type.getName());
        parameters[index] =
            parameter.withValueDeserializer(new OptionalPrimitiveDeserializer(delegate, type));
        if (bean.hasProperty(parameter.getName())) {
          bean.replaceProperty(bean.findProperty(parameter.getName()), parameters[index]);
        }
      }
    }
  }

  private static final class OptionalPrimitiveDeserializer extends DelegatingDeserializer {
    private final Class<?> type;

    OptionalPrimitiveDeserializer(JsonDeserializer<?> delegate, Class<?> type) {
      super(delegate);
      this.type = type;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new OptionalPrimitiveDeserializer(delegate, type);
    }

    @Override
    public @Nullable Object getAbsentValue(DeserializationContext context) {
      return Defaults.defaultValue(type);
    }
  }

  private static final class PrimitiveRecorder extends DelegatingDeserializer {
    private final String propertyName;

    PrimitiveRecorder(JsonDeserializer<?> delegate, String propertyName) {
      super(delegate);
      this.propertyName = propertyName;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new PrimitiveRecorder(delegate, propertyName);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (context.getAttribute(AssignedNames.class) instanceof AssignedNames assigned) {
        assigned.names().add(propertyName);
      }
      return super.deserialize(parser, context);
    }
  }

  private static final class ObjectChecker extends DelegatingDeserializer {
    private final Map<String, AnnotatedMember> accessorsByName;

    ObjectChecker(JsonDeserializer<?> delegate, Map<String, AnnotatedMember> accessorsByName) {
      super(delegate);
      this.accessorsByName = accessorsByName;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new ObjectChecker(delegate, accessorsByName);
    }

    /** Wraps the properties' deserializers once they are known, custom ones included. */
    @Override
    public void resolve(DeserializationContext context) throws JsonMappingException {
      super.resolve(context);
      var bean = (BeanDeserializer) getDelegatee();
      for (String name : accessorsByName.keySet()) {
        var property = bean.findProperty(name);
        bean.replaceProperty(
            property,
            property.withValueDeserializer(
                new PrimitiveRecorder(property.getValueDeserializer(), name)));
      }
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      Object enclosingNames = context.getAttribute(AssignedNames.class);
      var assigned = new AssignedNames(new HashSet<>());
      context.setAttribute(AssignedNames.class, assigned);
      Object value = super.deserialize(parser, context);
      context.setAttribute(AssignedNames.class, enclosingNames);
      for (var entry : accessorsByName.entrySet()) {
        AnnotatedMember accessor = entry.getValue();
        if (!assigned.names().contains(entry.getKey())
            && Objects.equals(
                accessor.getValue(value), Defaults.defaultValue(accessor.getRawType()))) {
          throw JsonMappingException.wrapWithPath(
              MismatchedInputException.from(parser, accessor.getRawType(), "Missing primitive"),
              value,
              entry.getKey());
        }
      }
      return value;
    }
  }
}
