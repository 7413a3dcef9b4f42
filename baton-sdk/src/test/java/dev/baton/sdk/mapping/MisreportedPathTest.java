package dev.baton.sdk.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.sdk.mapping.MappingSamples.Amount;
import dev.baton.sdk.mapping.MappingSamples.Sample;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Documents for which Jackson's path to a missing primitive can lead to another value. */
class MisreportedPathTest {
  private static final List<ValueReader> READERS =
      List.of(ValueMapping.INSTANCE, LegacyReaders.PROBED);

  record Refund(Amount fee, boolean paid) {}

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Discount(long cents) {}

  record Order(
      String type,
      long cents,
      List<Map<String, Long>> taxes,
      @JsonTypeInfo(
              use = JsonTypeInfo.Id.NAME,
              include = JsonTypeInfo.As.EXTERNAL_PROPERTY,
              property = "type")
          @JsonSubTypes({
            @JsonSubTypes.Type(value = Amount.class, name = "record"),
            @JsonSubTypes.Type(value = MappingSamples.Price.class, name = "bean"),
            @JsonSubTypes.Type(value = RequiredPrimitivesTest.Ticket.class, name = "builder"),
            @JsonSubTypes.Type(value = Fare.class, name = "fare"),
            @JsonSubTypes.Type(value = Refund.class, name = "refund"),
            @JsonSubTypes.Type(value = Discount.class, name = "discount")
          })
          Object details) {}

  @JsonDeserialize(using = EnvelopeDeserializer.class)
  record Envelope(Amount details) {}

  static final class EnvelopeDeserializer extends JsonDeserializer<Envelope> {
    @Override
    public Envelope deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return new Envelope(
          context.readTreeAsValue(context.readTree(parser).get("details"), Amount.class));
    }
  }

  static final class CentsDeserializer extends JsonDeserializer<Long> {
    @Override
    public Long deserialize(JsonParser parser, DeserializationContext context) throws IOException {
      return Long.parseLong(parser.getText());
    }
  }

  static class Fare {
    @JsonDeserialize(using = CentsDeserializer.class)
    public long cents;
  }

  record Batches(Set<Set<Amount>> batches) {}

  /** The check fails at {@code item}, whose primitive is present but is read as a type ID. */
  record Basket(
      Discount discount, List<Map<String, Long>> taxes, MappingSamples.Discriminated item) {}

  private static ByteString encodeJson(String json) {
    return ByteString.copyFromUtf8(json.replace('\'', '"'));
  }

  private static String createTaxesJson(int mapCount) {
    return "'taxes':" + Collections.nCopies(mapCount, "{'vat':1}");
  }

  static Stream<Sample> listIncompleteSamples() {
    return Stream.of(
        new Sample(Order.class, "{'type':'record','cents':199,'details':{}}"),
        new Sample(Order.class, "{'details':{'cents':null},'cents':199,'type':'record'}"),
        new Sample(Order.class, "{'type':'bean','cents':199,'details':{}}"),
        new Sample(Order.class, "{'type':'builder','cents':1,'amount':1,'details':{'feeCents':1}}"),
        new Sample(Order.class, "{'type':'refund','cents':1,'paid':true,'details':{}}"),
        new Sample(
            Order.class,
            "{'type':'refund','cents':1,'fee':{'cents':1},'details':{'fee':{},'paid':true}}"),
        new Sample(
            Order.class,
            "{'type':'record','cents':199,%s,'details':{}}".formatted(createTaxesJson(5))),
        new Sample(Envelope.class, "{'cents':199,'details':{}}"),
        new Sample(Envelope.class, "{'cents':199,'details':{'cents':null}}"),
        new Sample(
            Batches.class,
            "{'batches':[[{'cents':2}],[{'cents':2},{'cents':2},{}],[{'cents':3},{}]]}"));
  }

  @ParameterizedTest
  @MethodSource("listIncompleteSamples")
  void refusesAMissingPrimitive(Sample sample) {
    ByteString json = encodeJson(sample.json());

    for (ValueReader reader : READERS) {
      assertThatThrownBy(() -> reader.readValue(json, sample.type()))
          .hasMessageFindingMatch("Expected one value of type (long|boolean)");
    }
  }

  @ParameterizedTest
  @MethodSource("listIncompleteSamples")
  void keepsTheMappingOfTasksThatBeganWithoutTheProbe(Sample sample) {
    ByteString json = encodeJson(sample.json());

    for (ValueReader codec : List.of(LegacyReaders.PATH_CHECKED, LegacyReaders.GETTER_CHECKED)) {
      assertThat((Object) codec.readValue(json, sample.type()))
          .usingRecursiveComparison()
          .isEqualTo(JsonCodec.PAYLOAD.readValue(json, sample.type()));
    }
  }

  static Stream<Sample> listCompleteSamples() {
    return Stream.of(
        new Sample(Order.class, "{'type':'record','cents':199,'details':{'cents':0}}"),
        new Sample(Order.class, "{'type':'discount','cents':199,'details':{}}"),
        new Sample(Envelope.class, "{'details':{'cents':0}}"),
        new Sample(
            Basket.class,
            "{'note':['\\ud800','\\udc00x\\ud800y',1e999],'item':{'value':{'cents':1}}}"),
        new Sample(Basket.class, "{'discount':{},'unknown':{},'item':{'value':{'cents':1}}}"),
        new Sample(
            Basket.class, "{%s,'item':{'value':{'cents':1}}}".formatted(createTaxesJson(100))));
  }

  @ParameterizedTest
  @MethodSource("listCompleteSamples")
  void mapsACompleteDocument(Sample sample) {
    ByteString json = encodeJson(sample.json());

    for (ValueReader reader : READERS) {
      assertThat((Object) reader.readValue(json, sample.type()))
          .isEqualTo(JsonCodec.PAYLOAD.readValue(json, sample.type()));
    }
  }

  @Test
  void refusesAMissingPrimitiveWithItsOwnDeserializer() {
    ByteString json = encodeJson("{'type':'fare','cents':199,'details':{}}");

    assertThatThrownBy(() -> ValueMapping.INSTANCE.readValue(json, Order.class))
        .hasMessageContaining("Expected one value of type long");
  }

  @Test
  void refusesAMissingPrimitiveAfterManyMaps() {
    ByteString json =
        encodeJson(
            "{'type':'record','cents':199,%s,'details':{}}".formatted(createTaxesJson(1_000)));

    assertThatThrownBy(() -> ValueMapping.INSTANCE.readValue(json, Order.class))
        .hasMessageContaining("Expected one value of type long");
  }

  @Test
  void refusesAMissingPrimitiveInAMergedObject() {
    ByteString json = encodeJson("{'price':{},'count':1}");

    assertThatThrownBy(() -> ValueMapping.INSTANCE.readValue(json, MappingSamples.Merged.class))
        .hasMessageContaining("Expected one value of type long");
  }
}
