package dev.baton.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.testsupport.Mutants;
import java.util.List;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class EffectKeysFuzzTest {
  @Provide
  Arbitrary<String> generateMutants() {
    return Mutants.mutateText(List.of(deriveKey("trip")), "7".repeat(20), "=", "\n", "A");
  }

  @Property(seed = "1", tries = 3000)
  void wellFormedKeyNamesAShard(@ForAll("generateMutants") String key) {
    if (EffectKeys.isWellFormed(key)) {
      assertThat(TaskHash.getShard(EffectKeys.getSlot(key), 24)).isBetween(0, 23);
    }
  }

  @Property(seed = "1")
  void keyHoldsTheSlotOfItsTask(@ForAll String taskId) {
    assertThat(deriveKey(taskId)).matches(EffectKeys::isWellFormed);
    assertThat(EffectKeys.getSlot(deriveKey(taskId))).isEqualTo(TaskHash.computeSlot(taskId));
  }

  /** A replay of an earlier release's log must derive the keys that it has sent. */
  @Example
  void keepsTheKeysOfEarlierReleases() {
    StepId step = StepId.newBuilder().setTaskId("trip-1").setInstance(7).setStepIndex(3).build();

    assertThat(EffectKeys.deriveKey("zimlo", step, 1_800_000_000_000L, "réserver-座席"))
        .endsWith("awed5dspuou2i");
  }

  private static String deriveKey(String taskId) {
    return EffectKeys.deriveKey("test", StepId.newBuilder().setTaskId(taskId).build(), 0, "step");
  }
}
