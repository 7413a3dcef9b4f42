package dev.baton.testkit;

import dev.baton.protocol.StepRules;
import dev.baton.sdk.EffectDeclinedException;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.StepFuture;
import dev.baton.sdk.StepTimeoutException;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskFailedException;
import java.time.DayOfWeek;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Deterministic task code whose steps follow from a seed. Each body depends on all earlier results.
 * {@link ReleasedHistoryTest} has histories of this code, which a change of its steps invalidates.
 */
final class RandomProgram {
  /** Its hash code differs in every replay, as that of an enum does in every JVM. */
  static final class Guest {
    public String name;
  }

  record Schedule(Set<DayOfWeek> days, Set<Guest> guests, Set<String> rooms) {}

  static final Map<String, ?> SCHEDULE =
      Map.of(
          "days", List.of("SUNDAY", "MONDAY", "FRIDAY"),
          "guests", Stream.of("d", "a", "c", "b").map(name -> Map.of("name", name)).toList(),
          "rooms", List.of("12C", "12A", "12B"));

  private final TaskContext context;
  private final Random random;
  private final Supplier<Integer> localValues;
  private final List<Object> results = new ArrayList<>();
  private final Set<UUID> uuids = new HashSet<>();
  private int nameCount;

  RandomProgram(TaskContext context, long seed, Supplier<Integer> localValues) {
    this.context = context;
    this.localValues = localValues;
    random = new Random(seed);
  }

  String runProgram() {
    for (int remainingCount = random.nextInt(3, 12); remainingCount > 0; remainingCount--) {
      try {
        results.add(runOperation());
      } catch (EffectDeclinedException | StepTimeoutException e) {
        results.add(e.getMessage());
      }
    }
    if (random.nextBoolean()) {
      throw new TaskFailedException(results.toString());
    }
    return results.toString();
  }

  private Object runOperation() {
    return switch (random.nextInt(9)) {
      case 0, 1 -> startEffect().get();
      case 2 -> {
        var futures = List.of(startEffect(), startEffect(), startEffect());
        context.awaitAll(futures);
        yield futures.stream().map(StepFuture::get).toList();
      }
      case 3 -> {
        int minutes = random.nextBoolean() ? 1 : 3;
        yield context
            .awaitAny(
                context.startSleep(generateName(), Duration.ofMinutes(minutes)),
                context.startSignalWait(
                    generateName(), "absent", Void.class, Duration.ofMinutes(2)))
            .getStepName();
      }
      case 4 -> {
        Schedule schedule = context.awaitSignal("schedule", Schedule.class, Duration.ofMinutes(1));
        context.runEffect(
            generateName(), EffectRequest.post("shop", "/list", schedule, Void.class));
        yield List.of(
            schedule.days(), schedule.guests().stream().map(guest -> guest.name).toList());
      }
      case 5 -> context.runQuery(generateName(), createRequest("/echo"));
      case 6 -> context.getVersion("change-" + random.nextInt(2), 1);
      case 7 -> raceCalls();
      default -> recordValue();
    };
  }

  /** Both calls have ended when a replay reaches the race, and may have before the first run. */
  private String raceCalls() {
    StepFuture<Integer> slowCall = context.startQuery(generateName(), createRequest("/slow"));
    StepFuture<Integer> fastCall = startEffect();
    if (random.nextBoolean()) {
      context.sleep(generateName(), Duration.ofMinutes(1));
    }
    String winnerName = context.awaitAny(List.of(slowCall, fastCall)).getStepName();
    context.awaitAll(List.of(slowCall, fastCall));
    return winnerName;
  }

  /** Returns the number of distinct UUIDs instead of a UUID, which differs between two tasks. */
  private int recordValue() {
    if (random.nextBoolean()) {
      return context.runLocalStep(generateName(), Integer.class, localValues::get);
    }
    uuids.add(context.generateUuid());
    return uuids.size();
  }

  private StepFuture<Integer> startEffect() {
    EffectRequest<Integer> request = createRequest(random.nextInt(6) == 0 ? "/decline" : "/echo");
    if (random.nextInt(4) > 0) {
      request =
          request.withCompensation(
              reply -> {
                results.add(List.of(reply, recordValue()));
                return createRequest("/refund");
              });
    }
    return context.startEffect(generateName(), request);
  }

  private EffectRequest<Integer> createRequest(String path) {
    return EffectRequest.post(
        "shop", path, results.toString().hashCode() + nameCount, Integer.class);
  }

  /** These names resemble those of retried compensations. */
  private String generateName() {
    return StepRules.deriveName("", "step", ++nameCount);
  }
}
