package dev.baton.sdk.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.testsupport.ExpectedFailure;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Primitives that Jackson assigns through a field, a setter or a builder. */
class RequiredPrimitivesTest {
  static class Payment {
    @JsonAlias("total")
    public long amount;

    public int quantity = 1;
    public Payment fee;
  }

  static class WriteOnlyPayment {
    long cents;

    public void setAmount(long amount) {
      cents = amount;
    }
  }

  static class ForwardingPayment {
    final Payment target = new Payment();

    public void setAmount(long amount) {
      target.amount = amount;
    }
  }

  static class WrappedPayment {
    private final Payment target = new Payment();
    public long tax;

    public long getAmount() {
      return target.amount;
    }

    public void setAmount(long amount) {
      target.amount = amount;
    }
  }

  static class TaxedPayment {
    long netCents;
    long taxCents;

    public void setAmount(long amount) {
      netCents = amount;
    }

    public void setTax(long tax) {
      taxCents = tax;
    }
  }

  static class WriteOnlyOrder {
    private int quantity = 1;
    public long amount;
    long taxCents = 5;

    public void setQuantity(int quantity) {
      this.quantity = quantity;
    }

    public void setTax(long tax) {
      taxCents = tax;
    }

    public void setAmountInDollars(long dollars) {
      amount = 100 * dollars;
    }

    int readQuantity() {
      return quantity;
    }
  }

  static class Price {
    public long amount;

    Price() {}

    @JsonCreator
    Price(String text) {
      amount = Long.parseLong(text);
    }
  }

  @JsonDeserialize(builder = Invoice.Builder.class)
  record Invoice(long amount, int quantity, Price fee, @JsonIgnore long cachedAtNanos) {
    static class Builder {
      private long amount;
      private int quantity;
      private long feeCents;
      private long cachedAtNanos;

      public Builder withAmount(long amount) {
        this.amount = amount;
        return this;
      }

      public Builder withQuantity(int quantity) {
        this.quantity = quantity;
        return this;
      }

      public Builder withFeeCents(long feeCents) {
        this.feeCents = feeCents;
        return this;
      }

      public Builder withCachedAtNanos(long cachedAtNanos) {
        this.cachedAtNanos = cachedAtNanos;
        return this;
      }

      public Invoice build() {
        return new Invoice(
            amount, Math.max(1, quantity), new Price(Long.toString(feeCents)), cachedAtNanos);
      }
    }
  }

  @JsonDeserialize(builder = Ticket.Builder.class)
  record Ticket(long amount, int quantity) {
    static class Builder {
      private long amount;
      private int quantity;

      public Builder withAmount(long amount) {
        this.amount = amount;
        return this;
      }

      public Builder withQuantity(int quantity) {
        this.quantity = quantity;
        return this;
      }

      public Ticket build() {
        return new Ticket(amount, Math.max(1, quantity));
      }
    }
  }

  static class Deposit {
    private long cents;

    public long getAmount() {
      return cents;
    }

    public void setAmount(long amount) {
      cents = amount;
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(@JsonSubTypes.Type(Voucher.class))
  interface Tender {}

  record Voucher(List<TaxedPayment> payments) implements Tender {}

  static class Order {
    @JsonUnwrapped public Payment payment;
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  static class Discount {
    public int percent;
  }

  @JsonIgnoreProperties("hitCount")
  record Quote(
      long amount,
      @JsonIgnore long cachedAtNanos,
      int hitCount,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int percent) {}

  private static <T> T readAsReleased(String json, Class<T> type) {
    return LegacyReaders.PROBED.readValue(ByteString.copyFromUtf8(json.replace('\'', '"')), type);
  }

  private static <T> T readJson(String json, Class<T> type) {
    return ValueMapping.INSTANCE.readValue(ByteString.copyFromUtf8(json.replace('\'', '"')), type);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "{'fee':{'amount':1}}", "{'amount':1,'fee':{}}"})
  void refusesAMissingAmount(String json) {
    for (Class<?> type : List.of(Payment.class, Order.class)) {
      assertThatThrownBy(() -> readJson(json, type))
          .isInstanceOf(InvalidJsonException.class)
          .hasMessageContaining("/amount");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'amount':0}", "{'total':0}", "{'amount':0,'fee':{'amount':2}}"})
  void acceptsAnExplicitZeroAndADeclaredDefault(String json) {
    assertThat(List.of(readJson(json, Payment.class), readJson(json, Order.class).payment))
        .allMatch(payment -> payment.amount == 0 && payment.quantity == 1);
  }

  @Test
  void acceptsAMissingFieldThatSerializationOmits() {
    assertThat(readJson("{}", Discount.class).percent).isZero();
  }

  @Test
  void acceptsAMissingComponentThatSerializationOmits() {
    assertThat(readJson("{'amount':1}", Quote.class)).isEqualTo(new Quote(1, 0, 0, 0));
    assertThat(readJson("{'amount':1,'percent':5}", Quote.class)).isEqualTo(new Quote(1, 0, 0, 5));
    assertThatThrownBy(() -> readJson("{}", Quote.class)).hasMessageContaining("/amount");
    assertThatThrownBy(() -> readJson("{'amount':1,'percent':null}", Quote.class))
        .hasMessageContaining("/percent");
  }

  @Test
  void checksASetterWithAGetterAndABuilder() {
    assertThat(readJson("{'amount':0}", Deposit.class).getAmount()).isZero();
    assertThat(readJson("{'amount':0}", Ticket.class)).isEqualTo(new Ticket(0, 1));
    for (Class<?> type : List.of(Deposit.class, Ticket.class)) {
      assertThatThrownBy(() -> readJson("{}", type)).hasMessageContaining("/amount");
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {WriteOnlyPayment.class, ForwardingPayment.class, TaxedPayment.class, Tender.class})
  void refusesATypeWithAPrimitiveThatCannotBeRead(Class<?> type) {
    assertThatThrownBy(() -> readJson("{}", type))
        .hasMessageContainingAll("Payment would be 0", "Give the class a getter");
  }

  @Test
  void refusesAPrimitiveInANonStaticInnerClass() {
    assertThatThrownBy(() -> readJson("{'price':{}}", MappingSamples.InnerReply.class))
        .hasMessageContainingAll("\"cents\"", "InnerPrice", "Make the class static");
  }

  @Test
  void constructsEachValueOnce() {
    record Counted(long amount) {
      static final AtomicInteger constructionCount = new AtomicInteger();

      Counted {
        constructionCount.incrementAndGet();
      }
    }

    Counted value = readJson("{'amount':1}", Counted.class);

    assertThat(Counted.constructionCount).hasValue(1);
    assertThat(value).isEqualTo(new Counted(1));
  }

  @Test
  void taskInFlightRefusesAMissingAmountWithoutAGetter() {
    assertThatThrownBy(() -> readAsReleased("{}", WriteOnlyPayment.class))
        .isInstanceOf(InvalidJsonException.class);
  }

  @ParameterizedTest
  @ValueSource(classes = {ForwardingPayment.class, TaxedPayment.class})
  @ExpectedFailure("K44")
  void taskInFlightRefusesAMissingAmountWhoseSetterHasNoField(Class<?> type) {
    assertThatThrownBy(() -> readAsReleased("{}", type)).isInstanceOf(InvalidJsonException.class);
  }

  @Test
  @ExpectedFailure("K44")
  void taskInFlightRefusesAMissingAmountInANonStaticInnerClass() {
    assertThatThrownBy(() -> readAsReleased("{'price':{}}", MappingSamples.InnerReply.class))
        .isInstanceOf(InvalidJsonException.class);
  }

  @Test
  @ExpectedFailure("K44")
  void taskInFlightKeepsTheZoneOfATimeInItsInput() {
    var time = ZonedDateTime.parse("2030-03-30T12:00:00+01:00[Europe/Zurich]");

    // The client of release 0.1.0 writes an input with this codec.
    String json = JsonCodec.PAYLOAD.writeValue(time).toStringUtf8();

    assertThat(readAsReleased(json, ZonedDateTime.class).getZone()).isEqualTo(time.getZone());
  }

  @Test
  @ExpectedFailure("K44")
  void refusesAMissingAmountThatIsStoredInAnotherObjectBesideAFieldOfItsType() {
    assertThatThrownBy(() -> readJson("{'tax':1}", WrappedPayment.class))
        .hasMessageContaining("/amount");
  }

  @Test
  void acceptsDeclaredDefaultsAndAnAlternativeSetterWithoutGetters() {
    WriteOnlyOrder order = readAsReleased("{'amount':0}", WriteOnlyOrder.class);

    assertThat(order.readQuantity()).isEqualTo(1);
    assertThat(order.taxCents).isEqualTo(5);
    assertThat(readAsReleased("{'amount':0}", WriteOnlyPayment.class).cents).isZero();
  }

  @Test
  void refusesAPrimitiveThatIsMissingFromABuilder() {
    assertThatThrownBy(() -> readAsReleased("{'feeCents':1}", Invoice.class))
        .hasMessageContaining("/amount");
    assertThatThrownBy(() -> readAsReleased("{'amount':1}", Invoice.class))
        .hasMessageContaining("Expected one value of type long");
  }

  @Test
  void acceptsExplicitZerosAndTheDefaultsOfABuild() {
    Invoice invoice = readAsReleased("{'amount':0,'feeCents':0}", Invoice.class);

    assertThat(invoice.amount()).isZero();
    assertThat(invoice.quantity()).isEqualTo(1);
  }

  @Test
  void acceptsAZeroThatACreatorReadsFromAScalar() {
    assertThat(readJson("'0'", Price.class).amount).isZero();
  }
}
