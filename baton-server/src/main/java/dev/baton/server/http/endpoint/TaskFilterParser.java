package dev.baton.server.http.endpoint;

import static dev.baton.protocol.TaskState.TASK_STATE_UNSPECIFIED;

import dev.baton.protocol.LabelRules;
import dev.baton.protocol.TaskFilter;
import dev.baton.server.http.document.EnumNames;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.JsonBody;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;

/** Parses a task filter from a listing's query or from the body of a bulk action. */
final class TaskFilterParser {
  static final List<String> QUERY_NAMES = listNames("label");
  private static final List<String> FIELD_NAMES = listNames("labels");

  private static final List<String> UNQUOTED_NAMES =
      List.of("type_version", "held", "without_worker");

  private TaskFilterParser() {}

  private static List<String> listNames(String labelName) {
    return List.of(
        "state",
        "type",
        "type_version",
        labelName,
        "started_from",
        "started_before",
        "held",
        "without_worker");
  }

  static TaskFilter parseQuery(ApiRequest request) {
    TaskFilter.Builder filter = parseScalars(name -> request.getQueryValue(name, ""));
    for (String label : request.getQueryValues("label")) {
      int separatorIndex = label.indexOf(label.contains("=") ? '=' : ':');
      if (separatorIndex <= 0 || filter.containsLabels(label.substring(0, separatorIndex))) {
        throw ApiException.rejectRequest(
            "label=%s must be KEY=VALUE or KEY:VALUE, with each key given once".formatted(label));
      }
      filter.putLabels(label.substring(0, separatorIndex), label.substring(separatorIndex + 1));
    }
    return filter.build();
  }

  /**
   * Refuses whatever would widen the filter by accident, such as the value of an unset variable.
   */
  static TaskFilter.Builder parseBody(JsonBody request) {
    JsonBody body = request.getNonEmptyFields("filter", FIELD_NAMES);
    TaskFilter.Builder filter =
        parseScalars(
            name ->
                UNQUOTED_NAMES.contains(name) && body.hasField(name)
                    ? body.getPayload(name).source().toStringUtf8()
                    : body.getOptionalText(name));
    filter.putAllLabels(body.getOptionalNameMap("labels", LabelRules.MAX_LABEL_COUNT));
    if (filter.getState() == TASK_STATE_UNSPECIFIED
        && filter.getType().isEmpty()
        && filter.getLabelsCount() == 0
        && !filter.getHeld()) {
      throw ApiException.rejectRequest(
          "filter must have at least one of state, type, labels and held");
    }
    return filter;
  }

  /** {@code values} returns the empty string for an absent name. */
  private static TaskFilter.Builder parseScalars(UnaryOperator<String> values) {
    var filter = TaskFilter.newBuilder().setType(values.apply("type"));
    String state = values.apply("state");
    if (!state.isEmpty()) {
      filter.setState(ApiRequest.parseConstant("state", state, EnumNames.TASK_STATES));
    }
    filter.setHeld(parseFlag("held", values)).setWithoutWorker(parseFlag("without_worker", values));
    String version = values.apply("type_version");
    if (!version.isEmpty()) {
      if (filter.getType().isEmpty()) {
        throw ApiException.rejectRequest("type_version=%s requires type".formatted(version));
      }
      filter.setTypeVersion(ApiRequest.parseInteger("type_version", version, 1, Integer.MAX_VALUE));
    }
    parseTime("started_from", values).ifPresent(filter::setStartedFromMillis);
    parseTime("started_before", values).ifPresent(filter::setStartedBeforeMillis);
    if (filter.hasStartedBeforeMillis()
        && filter.hasStartedFromMillis()
        && filter.getStartedFromMillis() >= filter.getStartedBeforeMillis()) {
      throw ApiException.rejectRequest("started_from must be earlier than started_before");
    }
    return filter;
  }

  private static boolean parseFlag(String name, UnaryOperator<String> values) {
    String text = values.apply(name);
    if (!text.isEmpty() && !text.equals("true")) {
      throw ApiRequest.rejectChoice(name, text, List.of("true"));
    }
    return !text.isEmpty();
  }

  private static OptionalLong parseTime(String name, UnaryOperator<String> values) {
    String text = values.apply(name);
    try {
      return text.isEmpty()
          ? OptionalLong.empty()
          : OptionalLong.of(OffsetDateTime.parse(text).toInstant().toEpochMilli());
    } catch (DateTimeException | ArithmeticException _) {
      throw ApiException.rejectRequest(
          "%s=%s must be a time with an offset, such as 2027-01-08T10:00:00Z"
              .formatted(name, text));
    }
  }
}
