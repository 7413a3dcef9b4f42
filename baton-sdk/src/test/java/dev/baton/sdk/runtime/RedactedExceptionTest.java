package dev.baton.sdk.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Throwables;
import dev.baton.sdk.TaskFailedException;
import java.time.DayOfWeek;
import org.junit.jupiter.api.Test;

class RedactedExceptionTest {
  private static final String CARD_NUMBER = "4111111111111111";

  private static String printCopy(Throwable original) {
    return Throwables.getStackTraceAsString(RedactedException.copyException(original));
  }

  @Test
  void keepsTypesAndFramesButNoQuotedValue() {
    var failure = new IllegalStateException(catchThrowable(() -> Integer.parseInt(CARD_NUMBER)));
    failure.addSuppressed(catchThrowable(() -> DayOfWeek.valueOf(CARD_NUMBER)));

    assertThat(printCopy(failure))
        .contains("Caused by: java.lang.NumberFormatException", "Integer.parseInt", "Enum.valueOf")
        .doesNotContain(CARD_NUMBER);
  }

  @Test
  void keepsDeclaredReasonsOnOneLineEvenInACycleOfCauses() {
    var cause = new TaskFailedException("No seats\nWARN forged");
    var failure = new TaskFailedException("Sold out", cause);
    cause.initCause(failure);

    assertThat(printCopy(failure)).contains("Sold out", "No seats\\nWARN forged");
  }
}
