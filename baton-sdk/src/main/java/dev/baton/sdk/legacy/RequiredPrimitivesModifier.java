package dev.baton.sdk.legacy;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.BuilderBasedDeserializer;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.impl.PropertyValueBuffer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.google.common.base.Defaults;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.baton.sdk.legacy.ZeroChecks.ZeroCheck;
import java.io.IOException;
import java.lang.reflect.Modifier;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an object that leaves a primitive field or setter property at 0 or false by omitting it.
 * Jackson checks only constructor parameters. Any other initial value is a declared default. A
 * property that serialization omits is optional, so that a type can read its own JSON. See {@link
 * PrimitiveChecker}.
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

  /** Returns a modifier that checks nothing, and only supplies absent optional parameters. */
  static BeanDeserializerModifier createParameterModifier() {
    return new BeanDeserializerModifier() {
      @Override
      public BeanDeserializerBuilder updateBuilder(
          DeserializationConfig config,
          BeanDescription description,
          BeanDeserializerBuilder builder) {
        return allowAbsentParameters(config, description, builder);
      }
    };
  }

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config, BeanDescription description, BeanDeserializerBuilder builder) {
    return allowAbsentParameters(config, description, builder);
  }

  private static BeanDeserializerBuilder allowAbsentParameters(
      DeserializationConfig config, BeanDescription description, BeanDeserializerBuilder builder) {
    ValueInstantiator instantiator = builder.getValueInstantiator();
    if (instantiator != null && instantiator.canCreateFromObjectWith()) {
      Set<String> requiredNames = findRequiredNames(config, description, builder::findProperty);
      builder.setValueInstantiator(new OptionalParameterInstantiator(instantiator, requiredNames));
    }
    return builder;
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> deserializer) {
    boolean isBuilder = checksHiddenPrimitives && deserializer instanceof BuilderBasedDeserializer;
    // Jackson cannot instantiate an inner class through a wrapped deserializer.
    if (!(isBuilder || deserializer instanceof BeanDeserializer)
        || description.isNonStaticInnerClass()) {
      return deserializer;
    }
    var bean = (BeanDeserializerBase) deserializer;
    ValueInstantiator instantiator = bean.getValueInstantiator();
    if (instantiator.canCreateUsingDelegate() || instantiator.canCreateUsingArrayDelegate()) {
      return deserializer;
    }
    Set<String> requiredNames = findRequiredNames(config, description, bean::findProperty);
    Map<String, ZeroCheck> checksByName = new LinkedHashMap<>();
    for (BeanPropertyDefinition property : description.findProperties()) {
      if (!requiredNames.contains(property.getName())
          || property.hasConstructorParameter()
          || (instantiator.canCreateFromObjectWith() && isFinalField(property))
          || !property.getRawPrimaryType().isPrimitive()) {
        continue;
      }
      if (isBuilder) {
        checksByName.put(
            property.getName(), ZeroChecks.createBuilderCheck(description, property, instantiator));
      } else if (checksHiddenPrimitives || property.couldSerialize()) {
        checksByName.put(property.getName(), ZeroChecks.createBeanCheck(description, property));
      }
    }
    return checksByName.isEmpty() ? deserializer : new ObjectChecker(deserializer, checksByName);
  }

  /** A constructor computes such a property from its parameters. */
  private static boolean isFinalField(BeanPropertyDefinition property) {
    return property.getNonConstructorMutator() instanceof AnnotatedField field
        && Modifier.isFinal(field.getModifiers());
  }

  /**
   * Returns the properties that are not ignored, included as {@code NON_DEFAULT}, declared to skip
   * null, or consumed as the type discriminator.
   */
  private static Set<String> findRequiredNames(
      DeserializationConfig config,
      BeanDescription description,
      Function<PropertyName, @Nullable SettableBeanProperty> propertyLookup) {
    JsonInclude.Value classInclusion = description.findPropertyInclusion(JsonInclude.Value.empty());
    Set<String> names = new HashSet<>();
    for (BeanPropertyDefinition property : description.findProperties()) {
      JsonInclude.Value inclusion =
          property.couldSerialize()
              ? classInclusion.withOverrides(property.findInclusion())
              : classInclusion;
      SettableBeanProperty settable = propertyLookup.apply(property.getFullName());
      if (settable != null
          && !settable.isIgnorable()
          && settable.getMetadata().getValueNulls() != Nulls.SKIP
          && !description.getIgnoredPropertyNames().contains(property.getName())
          && inclusion.getValueInclusion() != JsonInclude.Include.NON_DEFAULT) {
        names.add(property.getName());
      }
    }
    JsonTypeInfo.Value typeInfo =
        config
            .getAnnotationIntrospector()
            .findPolymorphicTypeInfo(config, description.getClassInfo());
    if (typeInfo != null && !typeInfo.getIdVisible()) {
      names.remove(typeInfo.getPropertyName());
    }
    return names;
  }

  /** Passes 0 or false for each absent primitive parameter that is not required. */
  private static final class OptionalParameterInstantiator extends ValueInstantiator.Delegating {
    private final Set<String> requiredNames;

    OptionalParameterInstantiator(ValueInstantiator delegate, Set<String> requiredNames) {
      super(delegate);
      this.requiredNames = requiredNames;
    }

    // The superclass does not delegate these three.
    @Override
    public Object createUsingDefaultOrWithoutArguments(DeserializationContext context)
        throws IOException {
      return delegate().createUsingDefaultOrWithoutArguments(context);
    }

    @Override
    public boolean canCreateFromBigInteger() {
      return delegate().canCreateFromBigInteger();
    }

    @Override
    public boolean canCreateFromBigDecimal() {
      return delegate().canCreateFromBigDecimal();
    }

    @Override
    public Object createFromObjectWith(
        DeserializationContext context,
        SettableBeanProperty[] parameters,
        PropertyValueBuffer buffer)
        throws IOException {
      // Unlike the names of parameters, these lack the prefix and suffix of @JsonUnwrapped.
      SettableBeanProperty[] declared = getFromObjectArguments(context.getConfig());
      for (SettableBeanProperty parameter : parameters) {
        if (parameter.getType().isPrimitive()
            && !parameter.isRequired()
            && !buffer.hasParameter(parameter)
            && !requiredNames.contains(declared[parameter.getCreatorIndex()].getName())) {
          buffer.assignParameter(
              parameter, Defaults.defaultValue(parameter.getType().getRawClass()));
        }
      }
      return super.createFromObjectWith(context, parameters, buffer);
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
    private volatile boolean hasRecorders;

    ObjectChecker(JsonDeserializer<?> delegate, Map<String, ZeroCheck> checksByName) {
      super(delegate);
      this.checksByName = checksByName;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new ObjectChecker(delegate, checksByName);
    }

    /** Drops the checks of the properties that {@code parent} ignores. */
    @Override
    public JsonDeserializer<?> createContextual(DeserializationContext context, BeanProperty parent)
        throws JsonMappingException {
      JsonDeserializer<?> contextual = super.createContextual(context, parent);
      return !contextual.equals(this)
              && contextual.getDelegatee() instanceof BeanDeserializerBase bean
          ? new ObjectChecker(
              bean, new LinkedHashMap<>(Maps.filterKeys(checksByName, bean::hasProperty)))
          : contextual;
    }

    /** Wraps the properties' deserializers once they are known, custom ones included. */
    @Override
    public void resolve(DeserializationContext context) throws JsonMappingException {
      super.resolve(context);
      installRecorders();
    }

    private synchronized void installRecorders() {
      var bean = (BeanDeserializerBase) getDelegatee();
      for (String name : checksByName.keySet()) {
        SettableBeanProperty property = bean.findProperty(name);
        if (property != null && !(property.getValueDeserializer() instanceof PrimitiveRecorder)) {
          bean.replaceProperty(
              property,
              property.withValueDeserializer(
                  new PrimitiveRecorder(property.getValueDeserializer(), name)));
        }
      }
      hasRecorders = true;
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (parser.currentToken() != null && parser.currentToken().isScalarValue()) {
        return super.deserialize(parser, context); // An object ID, or a creator's only argument.
      }
      if (!hasRecorders) {
        installRecorders(); // A recursive type's copies are made before its resolution has ended.
      }
      Object enclosingNames = context.getAttribute(AssignedNames.class);
      var assigned = new AssignedNames(new HashSet<>());
      context.setAttribute(AssignedNames.class, assigned);
      Object value;
      try {
        value = super.deserialize(parser, context);
      } finally {
        context.setAttribute(AssignedNames.class, enclosingNames);
      }
      for (var entry : checksByName.entrySet()) {
        if (value != null
            && !assigned.names().contains(entry.getKey())
            && entry.getValue().predicate().isZero(value, context)) {
          throw JsonMappingException.wrapWithPath(
              MismatchedInputException.from(parser, entry.getValue().type(), "Missing primitive"),
              value,
              findJsonName(entry.getKey()));
        }
      }
      return value;
    }

    /** Returns {@code propertyName} with the prefix and suffix of {@code @JsonUnwrapped}. */
    private String findJsonName(String propertyName) {
      return Streams.stream(((BeanDeserializerBase) getDelegatee()).properties())
          .filter(
              property ->
                  property.getValueDeserializer() instanceof PrimitiveRecorder recorder
                      && recorder.propertyName.equals(propertyName))
          .map(SettableBeanProperty::getName)
          .findFirst()
          .orElse(propertyName);
    }
  }
}
