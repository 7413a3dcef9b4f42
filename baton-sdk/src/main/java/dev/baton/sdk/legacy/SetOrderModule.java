package dev.baton.sdk.legacy;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.ContainerDeserializerBase;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.CollectionType;
import com.fasterxml.jackson.databind.type.MapType;
import dev.baton.sdk.legacy.OrderedCollectionsModule.JsonOrderMap;
import dev.baton.sdk.legacy.OrderedCollectionsModule.JsonOrderSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Gives a hash set or map its hash order if all JVMs agree on that, and else applies the reader's
 * {@link SetOrder}. A declared order is never changed.
 */
@SuppressWarnings("serial") // A mapper is never serialized.
final class SetOrderModule extends SimpleModule {
  // As in HashMap.
  private static final int TREEIFY_THRESHOLD = 8;
  private static final int MIN_TREEIFY_CAPACITY = 64;

  @Override
  public void setupModule(SetupContext context) {
    context.addBeanDeserializerModifier(
        new BeanDeserializerModifier() {
          @Override
          public JsonDeserializer<?> modifyCollectionDeserializer(
              DeserializationConfig config,
              CollectionType type,
              BeanDescription description,
              JsonDeserializer<?> deserializer) {
            return OrderedCollectionsModule.isReplacedSet(type)
                ? new OrderingDeserializer(
                    deserializer,
                    OrderedCollectionsModule.hasStableHashCode(config, type.getContentType()))
                : deserializer;
          }

          @Override
          public JsonDeserializer<?> modifyMapDeserializer(
              DeserializationConfig config,
              MapType type,
              BeanDescription description,
              JsonDeserializer<?> deserializer) {
            return type.hasRawClass(JsonOrderMap.class)
                ? new OrderingDeserializer(deserializer, /* hasStableHashCodes= */ true)
                : deserializer;
          }
        });
  }

  /**
   * Returns true if a hash set that receives {@code elements} in their order may turn a bin into a
   * tree, in which it orders equal hash codes by the elements' identity.
   */
  private static boolean mayOrderByIdentity(Set<?> elements) {
    if (elements.size() <= TREEIFY_THRESHOLD) {
      return false;
    }
    int[] hashCodes = elements.stream().mapToInt(Objects::hashCode).toArray();
    if (Arrays.stream(hashCodes).distinct().count() == hashCodes.length) {
      return false;
    }
    for (int capacity = MIN_TREEIFY_CAPACITY, count = 0; count < hashCodes.length; capacity *= 2) {
      count =
          Math.min(hashCodes.length, capacity / 4 * 3 + 1); // The next element is after a resize.
      int[] binSizes = new int[capacity];
      for (int index = 0; index < count; index++) {
        int hash = hashCodes[index];
        if (++binSizes[(hash ^ (hash >>> 16)) & (capacity - 1)] > TREEIFY_THRESHOLD) {
          return true;
        }
      }
    }
    return false;
  }

  private static final class OrderingDeserializer extends DelegatingDeserializer {
    private final boolean hasStableHashCodes;

    OrderingDeserializer(JsonDeserializer<?> delegate, boolean hasStableHashCodes) {
      super(delegate);
      this.hasStableHashCodes = hasStableHashCodes;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new OrderingDeserializer(delegate, hasStableHashCodes);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return applyOrder(super.deserialize(parser, context), context);
    }

    @Override
    public Object getEmptyValue(DeserializationContext context) throws JsonMappingException {
      return applyOrder(super.getEmptyValue(context), context);
    }

    private Object applyOrder(Object value, DeserializationContext context) {
      if (value instanceof JsonOrderMap<?, ?> map && !mayReceiveForwardReferences()) {
        return orderMap(map, context);
      }
      if (!(value instanceof HashSet<?> set) || mayReceiveForwardReferences()) {
        return value;
      }
      if (set instanceof JsonOrderSet && hasStableHashCodes && !mayOrderByIdentity(set)) {
        return SetOrder.copyInHashOrder(set);
      }
      // A class name can be part of the JSON, as a type ID.
      HashSet<?> standardSet = set instanceof JsonOrderSet ? new LinkedHashSet<>(set) : set;
      return context.getAttribute(SetOrder.class) instanceof SetOrder order
          ? order.orderSet(standardSet)
          : standardSet;
    }

    private static Map<?, ?> orderMap(Map<?, ?> map, DeserializationContext context) {
      Set<?> keys = map.keySet();
      boolean keepsHashOrder = !mayOrderByIdentity(keys);
      if (!keepsHashOrder && context.getAttribute(SetOrder.class) instanceof SetOrder order) {
        keys = order.orderSet(new LinkedHashSet<>(keys));
      }
      Map<Object, Object> copy = keepsHashOrder ? new HashMap<>() : new LinkedHashMap<>();
      keys.forEach(key -> copy.put(key, map.get(key)));
      return copy;
    }

    /** Jackson adds those later, to the instance that it created. */
    private boolean mayReceiveForwardReferences() {
      return getDelegatee() instanceof ContainerDeserializerBase<?> container
          && container.getContentDeserializer().getObjectIdReader() != null;
    }
  }
}
