package dev.baton.sdk.legacy;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.google.protobuf.ByteString;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.sdk.mapping.ValueReader;
import java.io.IOException;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The mappings that the flags of a task's first step select, oldest first. */
@SuppressWarnings("ImmutableEnumChecker") // A codec only caches deserializers.
public enum LegacyMapping {
  /** Has the rules of {@link JsonCodec#PAYLOAD}. */
  LENIENT(JsonCodec.PAYLOAD.withSettings(mapper -> mapper.addModule(new SetOrderModule())), null),

  /** Checks neither builders nor setters that have no getter. */
  GETTER_CHECKED(
      // These tasks have read an absent optional parameter as 0 even if it has its own
      // deserializer.
      createOrderedCodec()
          .withSettings(
              mapper ->
                  mapper.addModule(
                      new SimpleModule("optional-parameters")
                          .setDeserializerModifier(
                              RequiredPrimitivesModifier.createParameterModifier()))),
      createChecker(/* checksHiddenPrimitives= */ false).withoutProbe()),

  /** Lacks {@link MissingPropertyProbe}. */
  PATH_CHECKED(
      createOrderedCodec(), createChecker(/* checksHiddenPrimitives= */ true).withoutProbe()),

  /** The mapping of release 0.1.0. */
  PROBED(createOrderedCodec(), createChecker(/* checksHiddenPrimitives= */ true));

  private final JsonCodec codec;
  private final @Nullable PrimitiveChecker checker;

  LegacyMapping(JsonCodec codec, @Nullable PrimitiveChecker checker) {
    this.codec = codec;
    this.checker = checker;
  }

  public static LegacyMapping selectMapping(StepDefinition firstStep) {
    if (!firstStep.getUsesStrictMapping()) {
      return LENIENT;
    }
    if (!firstStep.getChecksHiddenPrimitives()) {
      return GETTER_CHECKED;
    }
    return firstStep.getProbesMissingProperties() ? PROBED : PATH_CHECKED;
  }

  public ValueReader createReader(SetOrder setOrder) {
    return new ValueReader() {
      @Override
      public <T> T readValue(
          ByteString json, Class<T> type, UnaryOperator<JsonParser> parserWrapper) {
        if (checker != null) {
          checker.checkPrimitives(json, type);
        }
        try {
          return codec.mapValue(json, type, parserWrapper, Map.of(SetOrder.class, setOrder));
        } catch (IOException | RuntimeException e) {
          throw new InvalidJsonException(e);
        }
      }

      @Override
      public boolean marksOmittedPayloads() {
        return LegacyMapping.this != LENIENT;
      }
    };
  }

  private static JsonCodec createOrderedCodec() {
    return JsonCodec.PAYLOAD.withSettings(
        mapper -> mapper.addModule(new OrderedCollectionsModule()).addModule(new SetOrderModule()));
  }

  private static PrimitiveChecker createChecker(boolean checksHiddenPrimitives) {
    var module =
        new SimpleModule("required-primitives")
            .setDeserializerModifier(new RequiredPrimitivesModifier(checksHiddenPrimitives));
    return new PrimitiveChecker(
        JsonCodec.PAYLOAD.withSettings(
            mapper ->
                mapper
                    .addModule(module)
                    .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)),
        /* probesMissingProperties= */ true);
  }
}
