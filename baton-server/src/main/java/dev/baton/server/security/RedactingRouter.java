package dev.baton.server.security;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.server.routing.ShardRouter;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Removes payloads from query results, for the observer role. Text and bytes pass only if their
 * field is listed here, so a field that is added to the protocol later is hidden.
 */
public record RedactingRouter(ShardRouter delegate) implements ShardRouter {
  private static final ImmutableSetMultimap<String, String> VISIBLE_FIELDS_BY_MESSAGE =
      ImmutableSetMultimap.<String, String>builder()
          .putAll("Attribution", "actor")
          .putAll("EffectPage", "next_cursor")
          .putAll("EffectProgressed", "reason")
          .putAll(
              "EffectSummary",
              "step_name",
              "provider",
              "effect_key",
              "reason",
              "cursor",
              "listed_conflict")
          .putAll("GroupOwner", "worker_name", "region")
          .putAll("LabelsEntry", "key", "value")
          .putAll("PausedProvidersEntry", "key")
          .putAll("UnresolvedCountsByProviderEntry", "key")
          .putAll("ConflictedCountsByProviderEntry", "key")
          .putAll("ParentLink", "task_id")
          .putAll("ProviderRequest", "provider", "method")
          .putAll("QueryResult", "message")
          .putAll("SchedulePage", "next_cursor")
          .putAll("ScheduleRecord", "schedule_id", "type", "last_task_id")
          .putAll("ScheduleTiming", "cron", "time_zone", "interval")
          .putAll("SignalReceived", "name", "signal_id")
          .putAll(
              "StepDefinition", "name", "signal_name", "compensated_step_name", "target_task_id")
          .putAll("StepId", "task_id")
          .putAll("StepResult", "update_id")
          .putAll("StepScheduled", "effect_key")
          .putAll("TaskPage", "next_cursor")
          .putAll("TaskSpecification", "type", "trace_parent")
          .putAll("TaskSummary", "task_id", "previous_run_id", "parent_task_id", "type", "cursor")
          .putAll("TaskType", "name")
          .putAll("UpdateAnswered", "name", "update_id")
          .build();

  @Override
  public void submitQuery(int shard, Query query, Consumer<QueryResult> callback) {
    submitQuery(shard, query, () -> false, callback);
  }

  @Override
  public void submitQuery(
      int shard, Query query, BooleanSupplier isAbandoned, Consumer<QueryResult> callback) {
    delegate.submitQuery(
        shard, query, isAbandoned, result -> callback.accept((QueryResult) redactMessage(result)));
  }

  @Override
  public @Nullable String findNearbyAddress(int shard) {
    return delegate.findNearbyAddress(shard);
  }

  @Override
  public void submitCommand(int shard, Command command, Consumer<CommandResult> callback) {
    delegate.submitCommand(shard, command, callback);
  }

  private static Message redactMessage(Message message) {
    Message.Builder copy = message.newBuilderForType();
    message.getAllFields().forEach((field, value) -> copyField(copy, field, value));
    return copy.build();
  }

  private static void copyField(Message.Builder copy, FieldDescriptor field, Object value) {
    switch (field.getJavaType()) {
      case STRING, BYTE_STRING -> {
        if (VISIBLE_FIELDS_BY_MESSAGE.containsEntry(
            field.getContainingType().getName(), field.getName())) {
          copy.setField(field, value);
        }
      }
      case MESSAGE ->
          copy.setField(
              field,
              value instanceof List<?> items
                  ? items.stream().map(item -> redactMessage((Message) item)).toList()
                  : redactMessage((Message) value));
      default -> copy.setField(field, value);
    }
  }
}
