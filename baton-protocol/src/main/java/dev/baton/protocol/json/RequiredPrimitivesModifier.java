package dev.baton.protocol.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.BuilderBasedDeserializer;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.deser.std.NumberDeserializers;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.google.common.base.Defaults;
import dev.baton.protocol.json.ZeroChecks.ZeroCheck;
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

  private final boolean checksHiddenPrimitives;

  /** A hidden primitive is one that is set through a builder, or that has no getter. */
  RequiredPrimitivesModifier(boolean checksHiddenPrimitives) {
    this.checksHiddenPrimitives = checksHiddenPrimitives;
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> deserializer) {
    boolean isBuilder = checksHiddenPrimitives && deserializer instanceof BuilderBasedDeserializer;
    if (!(isBuilder || deserializer instanceof BeanDeserializer)) {
      return deserializer;
    }
    var bean = (BeanDeserializerBase) deserializer;
    Set<String> requiredNames = findRequiredNames(description, bean);
    allowAbsentParameters(config, bean, requiredNames);
    Map<String, ZeroCheck> checksByName = new LinkedHashMap<>();
    for (BeanPropertyDefinition property : description.findProperties()) {
      if (!requiredNames.contains(property.getName())
          || property.hasConstructorParameter()
          || !property.getRawPrimaryType().isPrimitive()) {
        continue;
      }
      if (isBuilder) {
        checksByName.put(
            property.getName(),
            ZeroChecks.createBuilderCheck(description, property, bean.getValueInstantiator()));
      } else if (checksHiddenPrimitives || property.couldSerialize()) {
        checksByName.put(property.getName(), ZeroChecks.createBeanCheck(description, property));
      }
    }
    return checksByName.isEmpty() ? deserializer : new ObjectChecker(deserializer, checksByName);
  }

  /** Returns the properties that are neither ignored nor included as {@code NON_DEFAULT}. */
  private static Set<String> findRequiredNames(BeanDescription description, BeanDeserializerBase bean) {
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
      DeserializationConfig config, BeanDeserializerBase bean, Set<String> requiredNames) {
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
    private final Map<String, ZeroCheck> checksByName;

    ObjectChecker(JsonDeserializer<?> delegate, Map<String, ZeroCheck> checksByName) {
      super(delegate);
      this.checksByName = checksByName;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new ObjectChecker(delegate, checksByName);
    }

    /** Wraps the properties' deserializers once they are known, custom ones included. */
    @Override
    public void resolve(DeserializationContext context) throws JsonMappingException {
      super.resolve(context);
      var bean = (BeanDeserializerBase) getDelegatee();
      for (String name : checksByName.keySet()) {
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
      if (parser.currentToken() != null && parser.currentToken().isScalarValue()) {
        return super.deserialize(parser, context); // An object ID, or a creator's only argument.
      }
      Object enclosingNames = context.getAttribute(AssignedNames.class);
      var assigned = new AssignedNames(new HashSet<>());
      context.setAttribute(AssignedNames.class, assigned);
      Object value = super.deserialize(parser, context);
      context.setAttribute(AssignedNames.class, enclosingNames);
      for (var entry : checksByName.entrySet()) {
        if (value != null
            && !assigned.names().contains(entry.getKey())
            && entry.getValue().predicate().isZero(value, context)) {
          throw JsonMappingException.wrapWithPath(
              MismatchedInputException.from(parser, entry.getValue().type(), "Missing primitive"),
              value,
              entry.getKey());
        }
      }
      return value;
    }
  }
}
