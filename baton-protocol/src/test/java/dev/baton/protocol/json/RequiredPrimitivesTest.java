package dev.baton.protocol.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.protobuf.ByteString;
import dev.baton.testsupport.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Primitives that Jackson assigns through a field or a setter. */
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
  @ExpectedFailure("K44")
  void refusesAMissingAmountWithoutAGetter() {
    assertThatThrownBy(() -> readJson("{}", WriteOnlyPayment.class))
        .isInstanceOf(InvalidJsonException.class);
  }
}
