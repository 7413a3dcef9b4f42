package dev.baton.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EffectRequestTest {
  @ParameterizedTest
  @ValueSource(strings = {"", ".", ".."})
  void refusesAPathValueThatAddressesAnotherResource(String value) {
    assertThatThrownBy(() -> EffectRequest.delete("airline", "/holds/{id}", value))
        .hasMessageContaining("not a valid value for {id}");
  }

  @Test
  void refusesAWrongNumberOfPathValues() {
    assertThatThrownBy(() -> EffectRequest.delete("airline", "/holds/{id}"))
        .hasMessageContaining("{id}");
    assertThatThrownBy(() -> EffectRequest.delete("airline", "/holds", "h1"))
        .hasMessageContaining("placeholders");
  }

  @Test
  void encodesAFormInTheOrderOfItsFieldNames() {
    var request =
        EffectRequest.of("POST", "card", "/charges", Void.class)
            .withFormBody(Map.of("note", "a&b é", "amount", "1990"));

    assertThat(request.getProviderRequest().getBody().toStringUtf8())
        .isEqualTo("amount=1990&note=a%26b+%C3%A9");
  }
}
