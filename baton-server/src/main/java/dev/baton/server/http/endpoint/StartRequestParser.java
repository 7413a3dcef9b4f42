package dev.baton.server.http.endpoint;

import static dev.baton.server.http.exchange.ApiException.rejectRequest;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.baton.core.port.EffectGateway;
import dev.baton.protocol.LabelRules;
import dev.baton.protocol.RunIds;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.TraceParents;
import dev.baton.protocol.plan.Plan;
import dev.baton.protocol.plan.PlanParser;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ErrorCode;
import dev.baton.server.http.exchange.JsonBody;
import dev.baton.server.http.exchange.JsonPayload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Validates a start request, so that a task that can never run is not saved. */
final class StartRequestParser {
  static final List<String> FIELD_NAMES =
      List.of("type", "input", "labels", "timeout", "type_version");

  /**
   * {@code providerRefusal} is set if this server's providers cannot send a request of the plan.
   */
  record ParsedStart(StartTask command, @Nullable ApiException providerRefusal) {}

  private final EffectGateway gateway;

  StartRequestParser(EffectGateway gateway) {
    this.gateway = gateway;
  }

  ParsedStart parseRequest(String taskId, ApiRequest request) {
    return parseBody(taskId, request, request.parseFields(FIELD_NAMES));
  }

  ParsedStart parseBody(String taskId, ApiRequest request, JsonBody body) {
    if (!RunIds.parseTaskId(taskId).equals(taskId)) {
      throw rejectRequest(
          "An id that has @ and ends with " + RunIds.SUFFIX + " is reserved for earlier runs");
    }
    String type = body.getName("type");
    JsonPayload input = body.getPayload("input");
    var specification =
        TaskSpecification.newBuilder()
            .setType(type)
            .setTypeVersion(body.getOptionalInteger("type_version", 1, Integer.MAX_VALUE))
            .setInput(input.source())
            .putAllLabels(parseLabels(body));
    if (body.hasField("timeout")) {
      specification.setTimeoutMillis(parseTimeout(body.getText("timeout")).toMillis());
    }
    // W3C Trace Context requires a malformed header to be ignored.
    String traceParent = request.getHeader(TraceParents.HEADER_NAME);
    if (TraceParents.isValid(traceParent)) {
      specification.setTraceParent(traceParent);
    }
    List<Plan.PlannedRequest> requests = new ArrayList<>();
    Plan.annotateSpecification(specification, planInput -> parsePlan(planInput, requests));
    return new ParsedStart(
        StartTask.newBuilder()
            .setTaskId(taskId)
            .setSpecification(specification)
            .setDigest(computeDigest(type, input))
            .build(),
        findProviderRefusal(requests));
  }

  /** Adds the plan's requests to {@code requests}. */
  private static Plan parsePlan(ByteString input, List<Plan.PlannedRequest> requests) {
    try {
      Plan plan = PlanParser.parsePlan(input);
      requests.addAll(plan.listRequests());
      return plan;
    } catch (IllegalArgumentException e) {
      throw new ApiException(ErrorCode.INVALID_PLAN, String.valueOf(e.getMessage()));
    }
  }

  private @Nullable ApiException findProviderRefusal(List<Plan.PlannedRequest> requests) {
    for (Plan.PlannedRequest planned : requests) {
      String error = gateway.findRequestError(planned.request(), planned.isEffect());
      if (error != null) {
        return new ApiException(
            ErrorCode.INVALID_PLAN,
            "Invalid plan at step \"%s\": %s".formatted(planned.stepName(), error));
      }
    }
    return null;
  }

  private static Map<String, String> parseLabels(JsonBody body) {
    Map<String, String> labels = body.getOptionalNameMap("labels", LabelRules.MAX_LABEL_COUNT);
    labels.forEach(
        (key, value) -> {
          String error = LabelRules.findError(key, value);
          if (error != null) {
            throw rejectRequest(error);
          }
        });
    return labels;
  }

  private static Duration parseTimeout(String text) {
    Duration timeout = ApiRequest.parseDuration("timeout", text);
    if (timeout.isZero() || timeout.compareTo(StepRules.MAX_DURATION) > 0) {
      throw rejectRequest(
          "timeout=%s must be from 1ms to %dd".formatted(text, StepRules.MAX_DURATION.toDays()));
    }
    return timeout;
  }

  private static ByteString computeDigest(String type, JsonPayload input) {
    return ByteString.copyFrom(
        Hashing.sha256()
            .newHasher()
            .putBytes(input.digest().toByteArray())
            .putString(type, UTF_8)
            .hash()
            .asBytes());
  }
}
