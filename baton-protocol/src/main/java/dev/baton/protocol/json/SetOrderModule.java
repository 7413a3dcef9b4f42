package dev.baton.protocol.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.CollectionType;
import java.io.IOException;
import java.util.HashSet;

/** Applies the {@link SetOrder} in a reader's attributes. A declared order is never changed. */
@SuppressWarnings("serial") // A mapper is never serialized.
final class SetOrderModule extends SimpleModule {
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
            return OrderedCollectionsModule.isUnstableSet(config, type)
                ? new OrderingDeserializer(deserializer)
                : deserializer;
          }
        });
  }

  private static final class OrderingDeserializer extends DelegatingDeserializer {
    OrderingDeserializer(JsonDeserializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new OrderingDeserializer(delegate);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      Object value = super.deserialize(parser, context);
      return value instanceof HashSet<?> set
              && context.getAttribute(SetOrder.class) instanceof SetOrder order
          ? order.orderSet(set)
          : value;
    }
  }
}
