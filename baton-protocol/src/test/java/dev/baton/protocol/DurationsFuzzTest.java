package dev.baton.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.testsupport.Mutants;
import java.time.Duration;
import java.util.List;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

class DurationsFuzzTest {
  @Provide
  Arbitrary<String> generateMutants() {
    return Mutants.mutateText(
        List.of("500ms", "1.5s", "1h30m", "9999999999.999d".repeat(5)),
        "9999999999",
        "0.001",
        "-",
        "d",
        "ms",
        "1e9",
        "٣");
  }

  @Property(seed = "1", tries = 5000)
  void refusesTextOrReturnsADurationWithoutOverflow(@ForAll("generateMutants") String text) {
    try {
      assertThat(Durations.parseDuration(text).toMillis()).isNotNegative();
      assertThat(text).matches("[0-9][0-9.smhd]*[smhd]");
    } catch (IllegalArgumentException e) {
      assertThat(e).hasMessageContaining("is not a duration");
    }
  }

  @Property(seed = "1")
  void agreesWithTheIsoSyntax(
      @ForAll @IntRange(min = 0) int days,
      @ForAll @IntRange(min = 0) int count,
      @ForAll @IntRange(max = 999) int fraction) {
    assertThat(
            Durations.parseDuration(
                "%dd%dh%dm%d.%ds%dms".formatted(days, count, count, count, fraction, count)))
        .isEqualTo(
            Duration.parse("P%dDT%dH%dM%d.%dS".formatted(days, count, count, count, fraction))
                .plusMillis(count));
  }
}
