package dev.baton.sdk;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A task's status document. States, kinds and outcomes are spelled as in the HTTP API. */
public record TaskStatus(
    String id,
    String type,
    String state,
    @Nullable String reason,
    @JsonProperty("owner_epoch") long ownerEpoch,
    Map<String, String> labels,
    List<StepStatus> steps,
    @Nullable JsonNode result,
    @JsonProperty("parent_task_id") @Nullable String parentTaskId) {

  /** One step; {@code result} is absent until it has completed. */
  public record StepStatus(
      String name,
      String kind,
      String state,
      @JsonProperty("effect_key") @Nullable String effectKey,
      @Nullable JsonNode result,
      @JsonProperty("child_task_id") @Nullable String childTaskId) {}
}
