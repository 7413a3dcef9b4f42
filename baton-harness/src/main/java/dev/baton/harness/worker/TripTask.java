package dev.baton.harness.worker;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.baton.harness.workload.CallId;
import dev.baton.harness.workload.TaskPlan;
import dev.baton.sdk.EffectDeclinedException;
import dev.baton.sdk.EffectNotAppliedException;
import dev.baton.sdk.EffectRequest;
import dev.baton.sdk.StepFuture;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the calls of the equivalent {@code plan} task, but maps the input, every request and every
 * reply to records, and declares a compensation for every effect. No task of the workload fails, so
 * the compensations are retained but never run.
 */
public final class TripTask implements TaskDefinition<TripTask.Trip, TripTask.Itinerary> {
  public static final String TASK_TYPE = "trip";

  /** With an {@code order}, the task builds each request from it and from the latest reply. */
  public record Trip(List<Step> steps, @Nullable Order order) {}

  record Step(
      String name,
      @Nullable Effect effect,
      @Nullable String signal,
      @JsonProperty("sleep_ms") @Nullable Long sleepMillis,
      @Nullable List<Step> parallel) {}

  /** The path and body are present unless the trip has an order. */
  record Effect(String provider, @Nullable String path, @Nullable Order body) {}

  record Approval(@JsonProperty("confirmed_by") String confirmedBy) {}

  public record Itinerary(List<String> references, List<String> declinedStepNames) {}

  @Override
  public Itinerary run(TaskContext context, Trip trip) {
    var itinerary = new Itinerary(new ArrayList<>(), new ArrayList<>());
    Order latestReply = null;
    for (Step stage : trip.steps()) {
      List<StepFuture<?>> futures = new ArrayList<>();
      for (Step step : stage.parallel() == null ? List.of(stage) : stage.parallel()) {
        futures.add(startStep(context, step, trip.order(), latestReply));
      }
      for (StepFuture<?> future : futures) {
        try {
          if (future.get() instanceof Order reply) {
            itinerary.references().add(reply.reference());
            latestReply = reply;
          }
        } catch (EffectDeclinedException | EffectNotAppliedException e) {
          itinerary.declinedStepNames().add(future.getStepName());
        }
      }
    }
    return itinerary;
  }

  private static StepFuture<?> startStep(
      TaskContext context, Step step, @Nullable Order order, @Nullable Order latestReply) {
    Effect effect = step.effect();
    if (effect != null) {
      int stepIndex = TaskPlan.parseIndex(step.name());
      String path =
          requireNonNullElseGet(
              effect.path(),
              () -> new CallId(TaskPlan.parseIndex(context.getTaskId()), stepIndex).formatPath());
      Order body =
          order == null
              ? requireNonNull(effect.body())
              : order.deriveRequest(stepIndex, requireNonNullElse(latestReply, order));
      return context.startEffect(
          step.name(),
          EffectRequest.post(effect.provider(), path, body, Order.class)
              .withCompensation(
                  reply ->
                      EffectRequest.delete(effect.provider(), "/orders/{id}", reply.reference())));
    }
    return step.signal() == null
        ? context.startSleep(step.name(), Duration.ofMillis(requireNonNull(step.sleepMillis())))
        : context.startSignalWait(step.name(), step.signal(), Approval.class, null);
  }
}
