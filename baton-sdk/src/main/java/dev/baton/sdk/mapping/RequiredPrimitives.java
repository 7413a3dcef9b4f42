package dev.baton.sdk.mapping;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.annotation.JsonPOJOBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BuilderBasedDeserializer;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.google.common.collect.Streams;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The primitives that a class receives through a field, a setter or a builder. Jackson checks only
 * creator parameters. If the JSON lacks any other, its accessor must tell a declared default from 0
 * or false. A class in which that cannot be checked is refused.
 */
final class RequiredPrimitives {
  private final Map<String, AnnotatedMember> accessorsByName = new LinkedHashMap<>();
  private final List<String> refusals = new ArrayList<>();

  RequiredPrimitives(
      DeserializationConfig config, BeanDescription description, BeanDeserializerBase bean) {
    ValueInstantiator instantiator = bean.getValueInstantiator();
    if (instantiator.canCreateUsingDelegate() || instantiator.canCreateUsingArrayDelegate()) {
      return;
    }
    BeanDescription result =
        bean instanceof BuilderBasedDeserializer
            ? describeBuiltType(config, description)
            : description;
    for (BeanPropertyDefinition property : description.findProperties()) {
      SettableBeanProperty settable = bean.findProperty(property.getFullName());
      if (settable != null
          && settable.getType().isPrimitive()
          && !property.hasConstructorParameter()
          && !isOptional(config, description, settable)
          && !isOptional(config, result, settable)
          && !(instantiator.canCreateFromObjectWith() && isFinalField(property))
          && !isAlias(description, property)) {
        addProperty(result, property);
      }
    }
  }

  Map<String, AnnotatedMember> getAccessorsByName() {
    return accessorsByName;
  }

  List<String> getRefusals() {
    return refusals;
  }

  /** A property that serialization omits is optional, so that a type can read its own JSON. */
  static boolean isOptional(
      DeserializationConfig config, BeanDescription description, SettableBeanProperty property) {
    String name = property.getName();
    JsonInclude.Value inclusion =
        description
            .findPropertyInclusion(JsonInclude.Value.empty())
            .withOverrides(
                findReadableProperty(description, name)
                    .map(BeanPropertyDefinition::findInclusion)
                    .orElse(null));
    JsonIgnoreProperties.Value ignorals =
        config.getDefaultPropertyIgnorals(description.getBeanClass(), description.getClassInfo());
    return property.isIgnorable()
        || property.getMetadata().getValueNulls() == Nulls.SKIP
        || inclusion.getValueInclusion() == JsonInclude.Include.NON_DEFAULT
        || description.getIgnoredPropertyNames().contains(name)
        || (ignorals != null && ignorals.getIgnored().contains(name))
        || name.equals(PrimitiveChecker.findTypeIdName(config, description.getClassInfo()));
  }

  private void addProperty(BeanDescription result, BeanPropertyDefinition property) {
    Optional<AnnotatedMember> accessor =
        findReadableProperty(result, property.getName())
            .map(BeanPropertyDefinition::getAccessor)
            .or(() -> findOwnField(result, property));
    // Jackson cannot instantiate an inner class through a wrapped deserializer.
    if (result.isNonStaticInnerClass()) {
      addRefusal(result, property, "Make the class static");
    } else if (accessor.isEmpty()) {
      addRefusal(result, property, "Give the class a getter for it");
    } else {
      accessor.get().fixAccess(/* force= */ false);
      accessorsByName.put(property.getName(), accessor.get());
    }
  }

  private void addRefusal(BeanDescription result, BeanPropertyDefinition property, String remedy) {
    refusals.add(
        "the primitive property \"%s\" of %s would be 0 or false if the JSON lacked it. %s, box the property, or use a record"
            .formatted(property.getName(), result.getBeanClass().getName(), remedy));
  }

  private static BeanDescription describeBuiltType(
      DeserializationConfig config, BeanDescription builder) {
    JsonPOJOBuilder.Value settings = builder.findPOJOBuilderConfig();
    AnnotatedMethod buildMethod =
        builder.findMethod(
            settings == null ? JsonPOJOBuilder.DEFAULT_BUILD_METHOD : settings.buildMethodName,
            null);
    return buildMethod == null ? builder : config.introspect(buildMethod.getType());
  }

  /** A constructor computes such a property from its parameters. */
  private static boolean isFinalField(BeanPropertyDefinition property) {
    return property.getNonConstructorMutator() instanceof AnnotatedField field
        && Modifier.isFinal(field.getModifiers());
  }

  /**
   * Returns whether {@code property} is a second view of another one: it has a getter, and the
   * fields of its type all belong to other properties.
   */
  private static boolean isAlias(BeanDescription description, BeanPropertyDefinition property) {
    List<AnnotatedField> fields =
        listFields(description)
            .filter(field -> field.getRawType() == property.getRawPrimaryType())
            .toList();
    List<AnnotatedField> fieldsOfOthers =
        description.findProperties().stream()
            .filter(other -> !other.equals(property))
            .map(BeanPropertyDefinition::getField)
            .toList();
    return property.hasGetter() && !fields.isEmpty() && fieldsOfOthers.containsAll(fields);
  }

  private static Optional<BeanPropertyDefinition> findReadableProperty(
      BeanDescription description, String name) {
    return description.findProperties().stream()
        .filter(property -> property.getName().equals(name) && property.couldSerialize())
        .findFirst();
  }

  private static Optional<AnnotatedField> findOwnField(
      BeanDescription description, BeanPropertyDefinition property) {
    return listFields(description)
        .filter(field -> field.getName().equals(property.getInternalName()))
        .findFirst();
  }

  private static Stream<AnnotatedField> listFields(BeanDescription description) {
    return Streams.stream(description.getClassInfo().fields());
  }
}
