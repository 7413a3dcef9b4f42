package dev.baton.sdk.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Limits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StepNameSetTest {
  @Test
  void addsEachNameOnce() {
    var set = new StepNameSet();
    List<String> names =
        IntStream.range(0, Limits.MAX_STEP_COUNT).mapToObj(index -> "step-" + index).toList();

    assertThat(names.stream().filter(set::addName)).isEqualTo(names);
    assertThat(names.stream().filter(set::addName)).isEmpty();
  }
}
