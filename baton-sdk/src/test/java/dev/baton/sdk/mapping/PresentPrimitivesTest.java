package dev.baton.sdk.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.testsupport.ExpectedFailure;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Mappings that assign a primitive otherwise than through its own property. */
class PresentPrimitivesTest {
  static final class CentsConverter extends StdConverter<BigDecimal, Long> {
    @Override
    public Long convert(BigDecimal euros) {
      return euros.movePointRight(2).longValueExact();
    }
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Fare(@JsonDeserialize(converter = CentsConverter.class) long cents) {}

  static final class DelegatedPrice {
    public long cents;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    DelegatedPrice(Map<String, Long> amounts) {
      cents = 100 * amounts.get("euros");
    }
  }

  static final class ComputedPrice {
    private final long cents;

    @JsonCreator
    ComputedPrice(@JsonProperty("euros") long euros) {
      cents = 100 * euros;
    }

    public long getCents() {
      return cents;
    }
  }

  static final class ConvertedPrice {
    public long cents;

    public void setEuros(BigDecimal euros) {
      cents = euros.movePointRight(2).longValueExact();
    }
  }

  static final class Rate {
    @JsonProperty("isRefundable")
    private boolean isRefundable;

    public boolean isRefundable() {
      return isRefundable;
    }

    public void setRefundable(boolean isRefundable) {
      this.isRefundable = isRefundable;
    }
  }

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.NAME,
      include = JsonTypeInfo.As.EXISTING_PROPERTY,
      property = "success")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Confirmation.class, name = "true"),
    @JsonSubTypes.Type(value = Rejection.class, name = "false")
  })
  interface Outcome {}

  record Confirmation(boolean success, long amount) implements Outcome {}

  static final class Rejection implements Outcome {
    public boolean success;
  }

  @JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator.class, property = "id")
  static final class Guest {
    public String id;
    public boolean child;
  }

  record Party(Guest payer, List<Guest> guests) {}

  static final class Options {
    @JsonSetter(nulls = Nulls.SKIP)
    public int discount;

    public int nights;
  }

  static final class Leg {
    public String name;

    @JsonIgnoreProperties("name")
    public Leg next;

    public int stops;
  }

  record Stay(@JsonIgnoreProperties("nights") Options options, Options extension) {}

  private static <T> T readJson(String json, Class<T> type) {
    return ValueMapping.INSTANCE.readValue(ByteString.copyFromUtf8(json.replace('\'', '"')), type);
  }

  @Test
  void appliesTheConverterOfAnOptionalComponent() {
    assertThat(readJson("{'cents':199}", Fare.class).cents()).isEqualTo(19_900);
  }

  /** Serialization omits it, so new tasks read it as 0. */
  @Test
  void absentComponentWithAConverterDependsOnTheMapping() {
    assertThatThrownBy(
            () -> LegacyReaders.PROBED.readValue(ByteString.copyFromUtf8("{}"), Fare.class))
        .isInstanceOf(InvalidJsonException.class);
    assertThat(readJson("{}", Fare.class)).isEqualTo(new Fare(0));
    assertThat(LegacyReaders.GETTER_CHECKED.readValue(ByteString.copyFromUtf8("{}"), Fare.class))
        .isEqualTo(new Fare(0));
  }

  @Test
  void acceptsAZeroThatACreatorComputes() {
    assertThat(readJson("{'euros':0}", DelegatedPrice.class).cents).isZero();
    assertThat(readJson("{'euros':0}", ComputedPrice.class).getCents()).isZero();
  }

  @Test
  void acceptsAnAmountThatAnotherSetterComputes() {
    assertThat(readJson("{'euros':1}", ConvertedPrice.class).cents).isEqualTo(100);
  }

  @Test
  @ExpectedFailure("T-present-primitive")
  void acceptsAZeroThatAnotherSetterComputes() {
    assertThatCode(() -> readJson("{'euros':0}", ConvertedPrice.class)).doesNotThrowAnyException();
  }

  @Test
  void requiresOnlyTheFieldOfTwoPropertiesThatShareIt() {
    assertThat(readJson("{'isRefundable':false}", Rate.class).isRefundable()).isFalse();
    assertThatThrownBy(() -> readJson("{}", Rate.class)).hasMessageContaining("/isRefundable");
  }

  @Test
  void acceptsAPrimitiveTypeDiscriminator() {
    assertThat(readJson("{'success':true,'amount':1}", Outcome.class))
        .isInstanceOf(Confirmation.class);
    assertThat(readJson("{'success':false}", Outcome.class)).isInstanceOf(Rejection.class);
    assertThatThrownBy(() -> readJson("{'success':true}", Outcome.class))
        .hasMessageContaining("/amount");
  }

  @Test
  void acceptsAReferenceToAnObjectWithAFalseField() {
    Party party = readJson("{'payer':{'id':'g','child':false},'guests':['g']}", Party.class);

    assertThat(party.guests()).containsExactly(party.payer());
  }

  @Test
  void acceptsAMissingComponentThatTheParentIgnores() {
    record Room(int nights) {}
    record Reservation(@JsonIgnoreProperties("nights") Room room) {}

    assertThatCode(() -> readJson("{'room':{}}", Reservation.class)).doesNotThrowAnyException();
  }

  @Test
  void checksARecursivePropertyThatIgnoresAnother() {
    assertThat(readJson("{'stops':0,'next':{'stops':0}}", Leg.class).next.stops).isZero();
    assertThatThrownBy(() -> readJson("{'stops':0,'next':{}}", Leg.class))
        .hasMessageContaining("/next/stops");
  }

  @Test
  void acceptsASkippedNullAndAPropertyThatTheParentIgnores() {
    assertThat(readJson("{'options':{'discount':null}}", Stay.class).options().nights).isZero();
    assertThatThrownBy(() -> readJson("{'extension':{}}", Stay.class))
        .hasMessageContaining("/nights");
  }
}
