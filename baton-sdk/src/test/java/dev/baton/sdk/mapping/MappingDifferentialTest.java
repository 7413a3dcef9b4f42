package dev.baton.sdk.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the codecs of task code with {@link JsonCodec#PAYLOAD}, the mapping of 866e7f8. */
class MappingDifferentialTest {
  private static final List<ValueReader> CODECS =
      List.of(LegacyReaders.PROBED, LegacyReaders.GETTER_CHECKED, LegacyReaders.LENIENT);

  private static final Set<Class<?>> REFUSED_TYPES =
      Set.of(
          MappingSamples.InnerReply.class,
          RequiredPrimitivesTest.WriteOnlyPayment.class,
          RequiredPrimitivesTest.ForwardingPayment.class,
          RequiredPrimitivesTest.WriteOnlyOrder.class,
          RequiredPrimitivesTest.Invoice.class);

  static Stream<MappingSamples.Sample> listSamples() {
    return MappingSamples.SAMPLES.stream();
  }

  private static ByteString encodeJson(String json) {
    return ByteString.copyFromUtf8(json.replace('\'', '"'));
  }

  private static void assertSameValue(Object actual, Object expected) {
    assertThat(Optional.ofNullable(actual))
        .usingRecursiveComparison()
        .withEqualsForType(BigDecimal::equals, BigDecimal.class)
        .ignoringCollectionOrderInFieldsMatchingRegexes(".*Set")
        .isEqualTo(Optional.ofNullable(expected));
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void mapsACompleteDocumentToTheSameValue(MappingSamples.Sample sample) {
    ByteString json = encodeJson(sample.json());
    Object expected = JsonCodec.PAYLOAD.readValue(json, sample.type());

    CODECS.forEach(codec -> assertSameValue(codec.readValue(json, sample.type()), expected));
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void differsOnlyByRefusingAMissingPrimitive(MappingSamples.Sample sample) {
    JsonNode root = JsonCodec.PAYLOAD.readTree(encodeJson(sample.json()));
    // See PresentPrimitivesTest.absentComponentWithAConverterDependsOnTheMapping.
    List<ValueReader> codecs =
        sample.type() == PresentPrimitivesTest.Fare.class
            ? List.of(LegacyReaders.PROBED, LegacyReaders.LENIENT)
            : CODECS;
    for (JsonNode mutation : listMutations(root)) {
      codecs.forEach(codec -> compareMappings(codec, mutation, sample.type()));
    }
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void newTaskRefusesTheTypeOrDiffersOnlyByRefusingAMissingPrimitive(MappingSamples.Sample sample) {
    ByteString json = encodeJson(sample.json());
    if (REFUSED_TYPES.contains(sample.type())) {
      assertThatThrownBy(() -> ValueMapping.INSTANCE.checkType(sample.type()))
          .hasMessageContaining("box the property");
      return;
    }
    assertSameValue(
        ValueMapping.INSTANCE.readValue(json, sample.type()),
        JsonCodec.PAYLOAD.readValue(json, sample.type()));
    for (JsonNode mutation : listMutations(JsonCodec.PAYLOAD.readTree(json))) {
      // See PresentPrimitivesTest.absentComponentWithAConverterDependsOnTheMapping.
      if (sample.type() != PresentPrimitivesTest.Fare.class || !mutation.isEmpty()) {
        compareMappings(ValueMapping.INSTANCE, mutation, sample.type());
      }
    }
  }

  private static void compareMappings(ValueReader codec, JsonNode document, Class<?> type) {
    ByteString json = JsonCodec.PAYLOAD.writeValue(document);
    Object expected;
    try {
      expected = JsonCodec.PAYLOAD.readValue(json, type);
    } catch (InvalidJsonException e) {
      assertThatThrownBy(() -> codec.readValue(json, type), "%s", document)
          .isInstanceOf(InvalidJsonException.class);
      return;
    }
    try {
      assertSameValue(codec.readValue(json, type), expected);
    } catch (InvalidJsonException e) {
      assertThat(codec).isNotSameAs(LegacyReaders.LENIENT);
      assertThat(e)
          .as("%s", document)
          .hasMessageFindingMatch("Expected one value of type (long|int|boolean|double|\\[[JI]) ");
    }
  }

  /** Returns the copies of {@code node} in which one value is removed, null or a string. */
  private static List<JsonNode> listMutations(JsonNode node) {
    List<JsonNode> mutations = new ArrayList<>(List.of(NullNode.instance, new TextNode("x")));
    if (node instanceof ObjectNode object) {
      for (Map.Entry<String, JsonNode> property : object.properties()) {
        mutations.add(object.deepCopy().without(property.getKey()));
        for (JsonNode child : listMutations(property.getValue())) {
          mutations.add(object.deepCopy().set(property.getKey(), child));
        }
      }
    } else if (node instanceof ArrayNode array) {
      for (int index = 0; index < array.size(); index++) {
        for (JsonNode child : listMutations(array.get(index))) {
          ArrayNode copy = array.deepCopy();
          copy.set(index, child);
          mutations.add(copy);
        }
      }
    }
    return mutations;
  }

  @Test
  void refusesAMissingPrimitiveBesideEachFeature() {
    for (String json :
        List.of("{'inner':{'price':{'cents':1}}}", "{'empty':{'contact':null}}", "{}")) {
      assertThatThrownBy(
              () -> LegacyReaders.PROBED.readValue(encodeJson(json), MappingSamples.Reply.class))
          .hasMessageContaining("/amount");
    }
  }

  static Stream<MappingSamples.Sample> listIncompleteSamples() {
    return Stream.of(
        new MappingSamples.Sample(
            MappingSamples.HashCollections.class, "{'amountSet':[{'cents':1},{'cents':1},{}]}"),
        new MappingSamples.Sample(
            MappingSamples.HashCollections.class,
            "{'amountSet':[{'cents':1},{'cents':1},{'cents':1},{'cents':null},{'cents':2}]}"),
        new MappingSamples.Sample(
            MappingSamples.SparseLists.class, "{'amounts':[null,{'cents':1},{}]}"),
        new MappingSamples.Sample(MappingSamples.PrefixedTotal.class, "{'tax_cents':1,'cents':1}"),
        new MappingSamples.Sample(MappingSamples.PrefixedTotal.class, "{'net_cents':1,'cents':1}"));
  }

  @ParameterizedTest
  @MethodSource("listIncompleteSamples")
  void refusesAMissingPrimitiveWhoseNameHasAValueElsewhere(MappingSamples.Sample sample) {
    for (ValueReader codec :
        List.of(ValueMapping.INSTANCE, LegacyReaders.PROBED, LegacyReaders.GETTER_CHECKED)) {
      assertThatThrownBy(() -> codec.readValue(encodeJson(sample.json()), sample.type()))
          .hasMessageContaining("Expected one value of type long");
    }
  }

  @Test
  void refusesAMissingPrimitiveAfterAPrimitiveTypeId() {
    record Order(MappingSamples.Discriminated item, long total) {}
    ByteString json = encodeJson("{'item':{'value':{'cents':1}}}");

    assertThatThrownBy(() -> ValueMapping.INSTANCE.readValue(json, Order.class))
        .hasMessageContaining("/total");
  }

  @Test
  void mapsANullDeclaredAsEmptyToAHashMap() {
    ByteString json = encodeJson("{'centsByDate':null}");
    for (ValueReader codec : CODECS) {
      assertThat(codec.readValue(json, MappingSamples.EmptyCalendar.class).centsByDate())
          .isExactlyInstanceOf(HashMap.class);
    }
  }

  @Test
  void refusesANullElementOfAPrimitiveArray() {
    assertThatThrownBy(() -> ValueMapping.INSTANCE.readValue(encodeJson("[null]"), long[].class))
        .isInstanceOf(InvalidJsonException.class);
  }
}
