package dev.baton.protocol.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.google.protobuf.ByteString;
import dev.baton.testsupport.ExpectedFailure;
import java.util.List;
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

  private static <T> T readJson(String json, Class<T> type) {
    return JsonCodec.TYPED_VALUE.readValue(ByteString.copyFromUtf8(json.replace('\'', '"')), type);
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
  void refusesAMissingAmountWithoutAGetter() {
    assertThatThrownBy(() -> readJson("{}", WriteOnlyPayment.class))
        .isInstanceOf(InvalidJsonException.class);
  }

  @Test
  @ExpectedFailure("K44")
  void refusesAMissingAmountThatASetterForwards() {
    assertThatThrownBy(() -> readJson("{}", ForwardingPayment.class))
        .isInstanceOf(InvalidJsonException.class);
  }

  @Test
  @ExpectedFailure("K44")
  void refusesAMissingAmountWhoseSetterMatchesSeveralFields() {
    assertThatThrownBy(() -> readJson("{'tax':1}", TaxedPayment.class))
        .isInstanceOf(InvalidJsonException.class);
  }

  @Test
  @ExpectedFailure("K44")
  void refusesAMissingAmountInANonStaticInnerClass() {
    assertThatThrownBy(() -> readJson("{'price':{}}", MappingSamples.InnerReply.class))
        .hasMessageContaining("/price/cents");
  }

  @Test
  void acceptsDeclaredDefaultsAndAnAlternativeSetterWithoutGetters() {
    WriteOnlyOrder order = readJson("{'amount':0}", WriteOnlyOrder.class);

    assertThat(order.readQuantity()).isEqualTo(1);
    assertThat(order.taxCents).isEqualTo(5);
    assertThat(readJson("{'amount':0}", WriteOnlyPayment.class).cents).isZero();
  }

  @Test
  void refusesAPrimitiveThatIsMissingFromABuilder() {
    assertThatThrownBy(() -> readJson("{'feeCents':1}", Invoice.class))
        .hasMessageContaining("/amount");
    assertThatThrownBy(() -> readJson("{'amount':1}", Invoice.class))
        .hasMessageContaining("Expected one value of type long");
  }

  @Test
  void acceptsExplicitZerosAndTheDefaultsOfABuild() {
    Invoice invoice = readJson("{'amount':0,'feeCents':0}", Invoice.class);

    assertThat(invoice.amount()).isZero();
    assertThat(invoice.quantity()).isEqualTo(1);
  }

  @Test
  void acceptsAZeroThatACreatorReadsFromAScalar() {
    assertThat(readJson("'0'", Price.class).amount).isZero();
  }
}
