package dev.baton.simulation.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.baton.simulation.Simulation;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Removes each rule in {@code mutations.txt}, and prints the first seed that fails, regression
 * seeds first. It fails itself if no seed detects the removal of a safety rule.
 *
 * <p>Usage, in the module's directory: {@code MutationTable SEED_COUNT [NAME_REGEX]}.
 */
public final class MutationTable {
  private static final String SURVIVED = "none | none";
  private static final String TASK_RULE_PREFIX = "Tasks:";
  private static final String LIVENESS_RULE_SUFFIX = "(liveness)";
  private static final Pattern TASK_VIOLATION = Pattern.compile("^(\\w+) is violated");

  /** A seed with tasks takes about as long as this many without. */
  private static final int TASK_SEED_COST = 20;

  private MutationTable() {}

  public static void main(String[] arguments) throws Exception {
    checkArgument(
        arguments.length == 1 || arguments.length == 2,
        "Usage: MutationTable SEED_COUNT [NAME_REGEX]");
    long seedCount = Long.parseLong(arguments[0]);
    Pattern namePattern = Pattern.compile(arguments.length == 2 ? arguments[1] : "");
    List<String> survivors =
        SourcePatch.readPatches("mutations.txt").parallelStream()
            .filter(mutation -> namePattern.matcher(mutation.name()).find())
            .map(mutation -> runMutation(mutation, seedCount))
            .filter(row -> row.contains(SURVIVED) && !row.contains(LIVENESS_RULE_SUFFIX))
            .toList();
    checkState(survivors.isEmpty(), "%s passed seedCount=%s", survivors, seedCount);
  }

  static String findRaftFailure(long[] arguments) {
    return RaftSimulation.REGRESSION_SEEDS.stream()
        .flatMap(seed -> describeFailure(seed, RaftSimulation::runSeed).stream())
        .findFirst()
        .orElseGet(() -> findFailure(arguments[0], RaftSimulation::runSeed));
  }

  static String findTaskFailure(long[] arguments) {
    return findFailure(arguments[0] / TASK_SEED_COST, Simulation::runSeed);
  }

  /** Returns the first failing seed below {@code seedCount}, and the check that failed. */
  private static String findFailure(long seedCount, LongConsumer simulation) {
    // The blocks grow, so that an early failure wastes few seeds and a late one uses all cores.
    for (long firstSeed = 0; firstSeed < seedCount; ) {
      long endSeed = Math.min(seedCount, firstSeed + firstSeed / 4 + 1);
      Optional<String> failure =
          LongStream.range(firstSeed, endSeed)
              .parallel()
              .mapToObj(seed -> describeFailure(seed, simulation))
              .flatMap(Optional::stream)
              .findFirst();
      if (failure.isPresent()) {
        return failure.get();
      }
      firstSeed = endSeed;
    }
    return SURVIVED;
  }

  private static String runMutation(SourcePatch mutation, long seedCount) {
    String methodName =
        mutation.name().startsWith(TASK_RULE_PREFIX) ? "findTaskFailure" : "findRaftFailure";
    try {
      String result = mutation.runPatched(MutationTable.class, methodName, seedCount);
      String row = "| " + mutation.name() + " | " + result + " |";
      System.out.println(row);
      return row;
    } catch (Exception e) {
      throw new IllegalStateException("Cannot run mutation '" + mutation.name() + "'", e);
    }
  }

  private static Optional<String> describeFailure(long seed, LongConsumer simulation) {
    try {
      simulation.accept(seed);
      return Optional.empty();
    } catch (AssertionError | IllegalStateException e) {
      return Optional.of(seed + " | " + getCheckName(e.getCause()));
    }
  }

  private static String getCheckName(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    if (failure instanceof InvariantViolation) {
      return message.substring(0, message.indexOf(':'));
    }
    Matcher violation = TASK_VIOLATION.matcher(message);
    return violation.find() ? violation.group(1) : failure.getClass().getSimpleName();
  }
}
