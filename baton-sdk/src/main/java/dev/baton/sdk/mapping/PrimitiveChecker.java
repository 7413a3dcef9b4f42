package dev.baton.sdk.mapping;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.google.common.base.Defaults;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an object whose JSON leaves one of its {@link RequiredPrimitives} at 0 or false by
 * omitting it. It runs in the pass that maps the value. A record needs it only where the enclosing
 * property makes a component optional.
 */
@SuppressWarnings("serial") // A mapper is never serialized.
final class PrimitiveChecker extends DelegatingDeserializer {
  /** The context attribute for the object that is being mapped. */
  private record MappedObject(PrimitiveChecker checker, Set<String> assignedNames) {}

  private final Map<String, AnnotatedMember> accessorsByName;

  /** The properties that the enclosing property ignores, or reads as a type ID. */
  private final Set<String> excludedNames;

  private volatile boolean hasRecorders;

  PrimitiveChecker(
      JsonDeserializer<?> bean,
      Map<String, AnnotatedMember> accessorsByName,
      Set<String> excludedNames) {
    super(bean);
    this.accessorsByName = accessorsByName;
    this.excludedNames = excludedNames;
  }

  static boolean isExcludedByParent(DeserializationContext context, Class<?> type, String name) {
    return context.getAttribute(MappedObject.class) instanceof MappedObject object
        && object.checker().handledType() == type
        && object.checker().excludedNames.contains(name);
  }

  /** Returns the property that Jackson consumes as the type ID of {@code element}'s value. */
  static @Nullable String findTypeIdName(DeserializationConfig config, Annotated element) {
    JsonTypeInfo.Value info =
        config.getAnnotationIntrospector().findPolymorphicTypeInfo(config, element);
    return info == null
            || info.getIdVisible()
            || info.getInclusionType() == JsonTypeInfo.As.EXTERNAL_PROPERTY
        ? null
        : info.getPropertyName();
  }

  @Override
  protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> bean) {
    return new PrimitiveChecker(bean, accessorsByName, excludedNames);
  }

  @Override
  public JsonDeserializer<?> createContextual(
      DeserializationContext context, @Nullable BeanProperty parent) throws JsonMappingException {
    JsonDeserializer<?> bean = super.createContextual(context, parent).getDelegatee();
    Set<String> excluded =
        parent == null || parent.getMember() == null
            ? Set.of()
            : findExcludedNames(context.getConfig(), parent.getMember());
    // Jackson reads an object ID with a deserializer of its own.
    String idName =
        bean.getObjectIdReader() == null
            ? null
            : bean.getObjectIdReader().propertyName.getSimpleName();
    Map<String, AnnotatedMember> accessors =
        new LinkedHashMap<>(
            Maps.filterKeys(
                accessorsByName, name -> !excluded.contains(name) && !name.equals(idName)));
    return accessors.isEmpty() && excluded.isEmpty()
        ? bean
        : new PrimitiveChecker(bean, accessors, excluded);
  }

  /** Wraps the properties' deserializers once they are known, custom ones included. */
  @Override
  public void resolve(DeserializationContext context) throws JsonMappingException {
    super.resolve(context);
    installRecorders();
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
    return deserialize(parser, context, null);
  }

  @Override
  public Object deserialize(
      JsonParser parser, DeserializationContext context, @Nullable Object target)
      throws IOException {
    if (target == null && parser.currentToken() != null && parser.currentToken().isScalarValue()) {
      return super.deserialize(parser, context); // An object ID, or a creator's only argument.
    }
    if (!hasRecorders) {
      installRecorders(); // A recursive type's copies are made before its resolution has ended.
    }
    Object enclosingObject = context.getAttribute(MappedObject.class);
    Set<String> assignedNames = new HashSet<>();
    context.setAttribute(MappedObject.class, new MappedObject(this, assignedNames));
    Object value;
    try {
      value =
          target == null
              ? super.deserialize(parser, context)
              : super.deserialize(parser, context, target);
    } finally {
      context.setAttribute(MappedObject.class, enclosingObject);
    }
    for (var entry : accessorsByName.entrySet()) {
      Class<?> type = entry.getValue().getRawType();
      if (value != null
          && !assignedNames.contains(entry.getKey())
          && Objects.equals(entry.getValue().getValue(value), Defaults.defaultValue(type))) {
        throw JsonMappingException.wrapWithPath(
            MismatchedInputException.from(parser, type, "Missing primitive"),
            value,
            entry.getKey());
      }
    }
    return value;
  }

  private Set<String> findExcludedNames(DeserializationConfig config, AnnotatedMember parent) {
    AnnotationIntrospector introspector = config.getAnnotationIntrospector();
    Set<String> names =
        new HashSet<>(introspector.findPropertyIgnoralByName(config, parent).getIgnored());
    String typeIdName = findTypeIdName(config, parent);
    if (typeIdName != null) {
      names.add(typeIdName);
    }
    Set<String> includedNames =
        introspector.findPropertyInclusionByName(config, parent).getIncluded();
    if (includedNames != null && getDelegatee() instanceof BeanDeserializerBase bean) {
      Streams.stream(bean.properties())
          .map(SettableBeanProperty::getName)
          .filter(name -> !includedNames.contains(name))
          .forEach(names::add);
    }
    return names;
  }

  private void installRecorders() {
    if (getDelegatee() instanceof BeanDeserializerBase bean) {
      synchronized (bean) {
        for (String name : accessorsByName.keySet()) {
          SettableBeanProperty property = bean.findProperty(name);
          if (property != null && !(property.getValueDeserializer() instanceof Recorder)) {
            bean.replaceProperty(
                property,
                property.withValueDeserializer(
                    new Recorder(property.getValueDeserializer(), name)));
          }
        }
      }
    }
    hasRecorders = true;
  }

  private static final class Recorder extends DelegatingDeserializer {
    private final String propertyName;

    Recorder(JsonDeserializer<?> delegate, String propertyName) {
      super(delegate);
      this.propertyName = propertyName;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new Recorder(delegate, propertyName);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (context.getAttribute(MappedObject.class) instanceof MappedObject object) {
        object.assignedNames().add(propertyName);
      }
      return super.deserialize(parser, context);
    }
  }
}
