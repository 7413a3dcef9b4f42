package dev.baton.harness.client;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.base.Strings;
import dev.baton.harness.client.TaskClient.CallRequest;
import dev.baton.harness.client.TaskClient.EffectPage;
import dev.baton.harness.client.TaskClient.TaskStatus;
import dev.baton.harness.client.TaskClient.UnresolvedEffect;
import dev.baton.harness.provider.ProviderControl.InquiryResult;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.QueryAnswer;
import dev.baton.harness.record.StatusSummary;
import dev.baton.harness.record.StepStatus;
import dev.baton.harness.workload.CallId;
import dev.baton.harness.workload.TaskPlan;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.json.Json;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Converts between the harness's types and the documents of Baton's HTTP API. */
public final class BatonJson {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
  private static final ObjectReader STATUS_READER = MAPPER.readerFor(StatusDocument.class);
  private static final ObjectReader LISTING_READER = MAPPER.readerFor(ListingDocument.class);
  private static final int ESTIMATED_STEP_BYTES = 1024;

  record StatusDocument(String state, long ownerEpoch, List<StepDocument> steps) {}

  record StepDocument(
      String name, String state, @Nullable String effectKey, @Nullable ResultDocument result) {}

  record ResultDocument(@Nullable String outcome, int statusCode, @Nullable BodyDocument body) {}

  record BodyDocument(@Nullable String reference) {}

  record ListingDocument(
      List<EffectDocument> effects, @Nullable String nextPageToken, boolean incomplete) {}

  record EffectDocument(
      String taskId, String stepName, String provider, String effectKey, @Nullable String reason) {}

  private BatonJson() {}

  /** Appends bytes instead of building a tree, because payloads are 30 MB/s at full size. */
  public static Buffer formatStart(
      String taskType, int taskIndex, TaskPlan plan, IntFunction<CallRequest> calls) {
    Buffer json = Buffer.buffer(plan.getStepCount() * ESTIMATED_STEP_BYTES);
    json.appendString("{\"type\":" + Json.encode(taskType))
        .appendString(",\"input\":{\"on_decline\":\"continue\",");
    appendSteps(
        json,
        plan,
        stepIndex -> appendEffect(json, new CallId(taskIndex, stepIndex), calls.apply(stepIndex)));
    return json.appendString("}}");
  }

  /** The input names each call's provider, and has the body of the last call as its one order. */
  public static Buffer formatStartWithOrder(
      String taskType, TaskPlan plan, IntFunction<CallRequest> calls) {
    Buffer json = Buffer.buffer("{\"type\":" + Json.encode(taskType) + ",\"input\":{\"order\":");
    json.appendBuffer(calls.apply(plan.getStepCount() - 1).bodyFactory().get()).appendString(",");
    appendSteps(
        json,
        plan,
        stepIndex ->
            json.appendString(
                "\"effect\":{\"provider\":"
                    + Json.encode(calls.apply(stepIndex).provider())
                    + "}"));
    return json.appendString("}}");
  }

  private static void appendSteps(Buffer json, TaskPlan plan, IntConsumer effectAppender) {
    json.appendString("\"steps\":[");
    for (int start = 0; start < plan.getStepCount(); start = plan.findStageEnd(start)) {
      int end = plan.findStageEnd(start);
      boolean parallel = end - start > 1;
      json.appendString(start == 0 ? "" : ",").appendString(parallel ? "{\"parallel\":[" : "");
      for (int stepIndex = start; stepIndex < end; stepIndex++) {
        String name = plan.getStepName(stepIndex);
        json.appendString((stepIndex == start ? "" : ",") + "{\"name\":\"" + name + "\",");
        switch (plan.getKind(stepIndex)) {
          case SLEEP -> json.appendString("\"sleep_ms\":" + plan.getWaitMillis(stepIndex));
          case SIGNAL -> json.appendString("\"signal\":\"" + name + "\"");
          case CALL, PARALLEL_CALL -> effectAppender.accept(stepIndex);
        }
        json.appendString("}");
      }
      json.appendString(parallel ? "]}" : "");
    }
    json.appendString("]");
  }

  static Buffer formatDecision(InquiryResult result) {
    var decision = JsonObject.of("reason", "Confirmed with the provider");
    if (result.answer() == QueryAnswer.NOT_FOUND) {
      return decision.put("outcome", "not_applied").toBuffer();
    }
    return decision
        .put("outcome", result.statusCode() == 200 ? "succeeded" : "declined")
        .put("status_code", result.statusCode())
        .put("body", result.body())
        .toBuffer();
  }

  public static TaskStatus parseStatus(byte[] json) throws IOException {
    StatusDocument status = STATUS_READER.readValue(json);
    StatusSummary.State state =
        switch (status.state()) {
          case "running" -> StatusSummary.State.RUNNING;
          case "completed" -> StatusSummary.State.COMPLETED;
          default -> StatusSummary.State.FAILED;
        };
    List<StepStatus> steps = status.steps().stream().map(BatonJson::convertStep).toList();
    return new TaskStatus(StatusSummary.summarizeSteps(state, status.ownerEpoch(), steps), steps);
  }

  static EffectPage parseEffectPage(byte[] json) throws IOException {
    ListingDocument listing = LISTING_READER.readValue(json);
    return new EffectPage(
        listing.effects().stream()
            .filter(effect -> effect.taskId().startsWith(TaskPlan.TASK_ID_PREFIX))
            .map(BatonJson::convertEffect)
            .toList(),
        Strings.emptyToNull(listing.nextPageToken()),
        listing.incomplete());
  }

  static String parseProblemCode(byte[] json) throws IOException {
    return MAPPER.readTree(json).path("code").asText();
  }

  private static void appendEffect(Buffer json, CallId call, CallRequest request) {
    json.appendString("\"effect\":{\"provider\":" + Json.encode(request.provider()))
        .appendString(",\"path\":\"" + call.formatPath() + "\",\"body\":")
        .appendBuffer(request.bodyFactory().get())
        .appendString("}");
  }

  private static UnresolvedEffect convertEffect(EffectDocument effect) {
    var call =
        new CallId(TaskPlan.parseIndex(effect.taskId()), TaskPlan.parseIndex(effect.stepName()));
    return new UnresolvedEffect(
        call, effect.provider(), effect.effectKey(), Strings.nullToEmpty(effect.reason()));
  }

  private static StepStatus convertStep(StepDocument step) {
    ResultDocument result =
        step.result() == null ? new ResultDocument(null, 0, null) : step.result();
    StepStatus.State state =
        switch (step.state()) {
          case "completed" ->
              result.outcome() == null
                  ? StepStatus.State.SUCCEEDED // A sleep or a signal.
                  : StepStatus.State.valueOf(result.outcome().toUpperCase(Locale.ROOT));
          case "unresolved" -> StepStatus.State.UNRESOLVED;
          default -> StepStatus.State.PENDING;
        };
    String reference = result.body() == null ? null : result.body().reference();
    return new StepStatus(
        TaskPlan.parseIndex(step.name()),
        state,
        result.statusCode(),
        step.effectKey() == null ? 0 : Event.hashKey(step.effectKey()),
        reference == null ? 0 : HexFormat.fromHexDigitsToLong(reference));
  }
}
