package dev.baton.sdk.legacy;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.google.common.base.Defaults;
import com.google.common.collect.Streams;
import com.google.common.primitives.Primitives;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells whether an omitted primitive property is 0 or false, rather than a declared default. */
final class ZeroChecks {
  interface ZeroPredicate {
    boolean isZero(Object value, DeserializationContext context) throws IOException;
  }

  /** {@code predicate} receives the mapped object, and {@code type} is that of the property. */
  record ZeroCheck(Class<?> type, ZeroPredicate predicate) {}

  private ZeroChecks() {}

  static ZeroCheck createBeanCheck(BeanDescription bean, BeanPropertyDefinition property) {
    List<AnnotatedField> unmappedFields = findUnmappedFields(bean, property);
    if (unmappedFields.isEmpty() && isAlias(bean, property)) {
      return createCheck(List.of(), property);
    }
    List<? extends AnnotatedMember> members = findMembers(bean, property, property);
    boolean hasOnlyOneTarget =
        unmappedFields.size() == 1 && countFieldlessSetters(bean, property) == 1;
    return createCheck(members.isEmpty() && hasOnlyOneTarget ? unmappedFields : members, property);
  }

  /** Counts the setters with the type of {@code property} that have neither getter nor field. */
  private static long countFieldlessSetters(BeanDescription bean, BeanPropertyDefinition property) {
    return bean.findProperties().stream()
        .filter(other -> other.getRawPrimaryType() == property.getRawPrimaryType())
        .filter(other -> findMembers(bean, other, other).isEmpty())
        .count();
  }

  /** Returns true if {@code property} has no field, and another property has one of its type. */
  private static boolean isAlias(BeanDescription bean, BeanPropertyDefinition property) {
    return !property.hasField()
        && findFields(bean, field -> field.getName().equals(property.getInternalName())).isEmpty()
        && bean.findProperties().stream()
            .anyMatch(
                other ->
                    other.hasField()
                        && other.getField().getRawType() == property.getRawPrimaryType());
  }

  /** Prefers the built object to the builder, because a default may be applied in the build. */
  static ZeroCheck createBuilderCheck(
      BeanDescription builder, BeanPropertyDefinition property, ValueInstantiator instantiator) {
    ZeroPredicate builderPredicate = createBeanCheck(builder, property).predicate();
    ZeroPredicate newBuilderPredicate =
        (value, context) ->
            instantiator.canCreateUsingDefault()
                && builderPredicate.isZero(instantiator.createUsingDefault(context), context);
    Map<Class<?>, ZeroPredicate> predicatesByClass = new ConcurrentHashMap<>();
    return new ZeroCheck(
        property.getRawPrimaryType(),
        (value, context) ->
            predicatesByClass
                .computeIfAbsent(
                    value.getClass(),
                    type ->
                        selectPredicate(context.getConfig(), type, property, newBuilderPredicate))
                .isZero(value, context));
  }

  private static ZeroPredicate selectPredicate(
      DeserializationConfig config,
      Class<?> builtType,
      BeanPropertyDefinition setter,
      ZeroPredicate newBuilderPredicate) {
    BeanDescription built = config.introspect(config.constructType(builtType));
    BeanPropertyDefinition property =
        built.findProperties().stream()
            .filter(candidate -> candidate.getName().equals(setter.getName()))
            .findFirst()
            .orElse(null);
    if (isOmittedInJson(config, built, setter.getName(), property)) {
      return (value, context) -> false;
    }
    List<? extends AnnotatedMember> members = findMembers(built, property, setter);
    return members.isEmpty() ? newBuilderPredicate : createCheck(members, setter).predicate();
  }

  private static boolean isOmittedInJson(
      DeserializationConfig config,
      BeanDescription built,
      String name,
      @Nullable BeanPropertyDefinition property) {
    JsonIgnoreProperties.Value ignorals =
        config.getDefaultPropertyIgnorals(built.getBeanClass(), built.getClassInfo());
    JsonInclude.Value inclusion = built.findPropertyInclusion(JsonInclude.Value.empty());
    if (property != null && property.couldSerialize()) {
      inclusion = inclusion.withOverrides(property.findInclusion());
    }
    return built.getIgnoredPropertyNames().contains(name)
        || (ignorals != null && ignorals.findIgnoredForSerialization().contains(name))
        || inclusion.getValueInclusion() == JsonInclude.Include.NON_DEFAULT;
  }

  /**
   * Returns the accessor of {@code property}, or else the field with the name of {@code setter}.
   */
  private static List<? extends AnnotatedMember> findMembers(
      BeanDescription bean,
      @Nullable BeanPropertyDefinition property,
      BeanPropertyDefinition setter) {
    if (property != null && property.couldSerialize()) {
      property.getAccessor().fixAccess(/* force= */ false);
      return List.of(property.getAccessor());
    }
    return findFields(bean, field -> field.getName().equals(setter.getInternalName()));
  }

  /** Returns the fields that {@code setter} may assign under another name. */
  private static List<AnnotatedField> findUnmappedFields(
      BeanDescription bean, BeanPropertyDefinition setter) {
    Set<String> mappedNames =
        bean.findProperties().stream()
            .map(other -> other.hasField() ? other.getField().getName() : other.getInternalName())
            .collect(Collectors.toSet());
    return findFields(
        bean,
        field ->
            field.getRawType() == setter.getRawPrimaryType()
                && !field.isTransient()
                && !mappedNames.contains(field.getName())
                && !bean.getIgnoredPropertyNames().contains(field.getName()));
  }

  private static List<AnnotatedField> findFields(
      BeanDescription bean, Predicate<AnnotatedField> filter) {
    return Streams.stream(bean.getClassInfo().fields())
        .filter(filter)
        .filter(field -> field.getAnnotated().trySetAccessible())
        .toList();
  }

  private static ZeroCheck createCheck(
      List<? extends AnnotatedMember> members, BeanPropertyDefinition property) {
    return new ZeroCheck(
        property.getRawPrimaryType(),
        (value, context) -> members.stream().anyMatch(member -> isZero(member.getValue(value))));
  }

  private static boolean isZero(@Nullable Object value) {
    return value != null
        && Objects.equals(value, Defaults.defaultValue(Primitives.unwrap(value.getClass())));
  }
}
