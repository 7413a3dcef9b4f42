package dev.baton.protocol.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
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

/**
 * Refuses an object that leaves a primitive field or setter property at 0 or false by omitting it.
 * Jackson checks only constructor parameters. Any other initial value is a declared default.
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
    Map<String, AnnotatedMember> accessorsByName = new LinkedHashMap<>();
    for (BeanPropertyDefinition property : description.findProperties()) {
      if (bean.hasProperty(property.getName())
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
