package dev.baton.sdk.mapping;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.impl.PropertyValueBuffer;
import com.google.common.base.Defaults;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Adds the checks of primitives to the deserializers of the classes that have any. */
@SuppressWarnings("serial") // A mapper is never serialized.
final class PrimitiveModifier extends BeanDeserializerModifier {
  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config, BeanDescription description, BeanDeserializerBuilder builder) {
    ValueInstantiator instantiator = builder.getValueInstantiator();
    if (instantiator != null && instantiator.canCreateFromObjectWith()) {
      List<SettableBeanProperty> primitives =
          Arrays.stream(instantiator.getFromObjectArguments(config))
              .filter(parameter -> parameter.getType().isPrimitive() && !parameter.isRequired())
              .toList();
      if (!primitives.isEmpty()) {
        builder.setValueInstantiator(
            new OptionalParameterInstantiator(
                instantiator,
                primitives,
                primitives.stream()
                    .filter(
                        parameter -> RequiredPrimitives.isOptional(config, description, parameter))
                    .map(SettableBeanProperty::getName)
                    .collect(Collectors.toSet())));
      }
    }
    return builder;
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription description, JsonDeserializer<?> deserializer) {
    if (!(deserializer instanceof BeanDeserializerBase bean)) {
      return deserializer;
    }
    var primitives = new RequiredPrimitives(config, description, bean);
    if (!primitives.getRefusals().isEmpty()) {
      // A class that only a custom deserializer or a class name in the JSON selects.
      throw new IllegalArgumentException(primitives.getRefusals().getFirst());
    }
    return primitives.getAccessorsByName().isEmpty()
            && !(bean.getValueInstantiator() instanceof OptionalParameterInstantiator)
        ? bean
        : new PrimitiveChecker(bean, primitives.getAccessorsByName(), Set.of());
  }

  /** Passes 0 or false for an absent parameter that is optional. Jackson refuses the others. */
  private static final class OptionalParameterInstantiator extends ValueInstantiator.Delegating {
    private final List<SettableBeanProperty> primitives;
    private final Set<String> optionalNames;

    OptionalParameterInstantiator(
        ValueInstantiator delegate,
        List<SettableBeanProperty> primitives,
        Set<String> optionalNames) {
      super(delegate);
      this.primitives = primitives;
      this.optionalNames = optionalNames;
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
      for (SettableBeanProperty primitive : primitives) {
        if (!buffer.hasParameter(primitive)
            && (optionalNames.contains(primitive.getName())
                || PrimitiveChecker.isExcludedByParent(
                    context, getValueClass(), primitive.getName()))) {
          buffer.assignParameter(
              primitive, Defaults.defaultValue(primitive.getType().getRawClass()));
        }
      }
      return super.createFromObjectWith(context, parameters, buffer);
    }
  }
}
