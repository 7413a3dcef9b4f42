package dev.baton.harness.fault;

import static com.google.common.base.Preconditions.checkArgument;

import dev.baton.harness.network.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The {@code random_faults} section of a scenario: one fault after the other, each a random choice
 * in a random region. Gaps and durations vary between half and one and a half times their value.
 */
public record RandomFaults(Duration meanGap, List<ScheduledFault> choices) {
  public RandomFaults {
    checkArgument(
        meanGap != null && meanGap.isPositive(), "random_faults needs a positive mean_gap");
    checkArgument(
        choices != null
            && !choices.isEmpty()
            && choices.stream().allMatch(choice -> choice.duration() != null),
        "random_faults needs choices, each with a duration");
  }

  /** Draws faults that leave at least {@code meanGap} before the end of the run. */
  public List<ScheduledFault> drawFaults(long seed, Duration runDuration) {
    var random = new SplittableRandom(seed);
    var faults = new ArrayList<ScheduledFault>();
    Duration time = Duration.ZERO;
    while (true) {
      time = time.plus(ScheduledFault.scaleDuration(meanGap, random.nextDouble(0.5, 1.5)));
      var target = new HostSelector(Topology.REGIONS.get(random.nextInt(Topology.REGIONS.size())));
      ScheduledFault fault =
          choices
              .get(random.nextInt(choices.size()))
              .withTimeScale(random.nextDouble(0.5, 1.5))
              .withTimeAndTarget(time, target);
      time = fault.getEndTime();
      if (time.plus(meanGap).compareTo(runDuration) > 0) {
        return faults;
      }
      faults.add(fault);
    }
  }
}
