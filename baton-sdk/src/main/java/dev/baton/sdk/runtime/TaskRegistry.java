package dev.baton.sdk.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.baton.protocol.StepRules;
import dev.baton.protocol.TaskType;
import dev.baton.sdk.TaskDefinition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** An immutable set of task types with their code. */
public final class TaskRegistry {
  public static final TaskRegistry EMPTY = new TaskRegistry(Map.of());

  record Registration<I>(Class<I> inputType, TaskDefinition<I, ?> definition) {}

  private final Map<TaskType, Registration<?>> definitions;

  private TaskRegistry(Map<TaskType, Registration<?>> definitions) {
    this.definitions = definitions;
  }

  /** Adds a type version, or replaces its code. */
  public <I> TaskRegistry withTaskType(
      String name, int version, Class<I> inputType, TaskDefinition<I, ?> definition) {
    StepRules.checkName(name);
    checkArgument(version >= 1, "version=%s of task type \"%s\" must be at least 1", version, name);
    TaskType type = TaskType.newBuilder().setName(name).setVersion(version).build();
    Map<TaskType, Registration<?>> extended = new LinkedHashMap<>(definitions);
    extended.put(type, new Registration<>(inputType, definition));
    return new TaskRegistry(extended);
  }

  public List<TaskType> getTaskTypes() {
    return List.copyOf(definitions.keySet());
  }

  Registration<?> getRegistration(TaskType type) {
    Registration<?> registration = definitions.get(type);
    checkState(
        registration != null,
        "Version %s of task type \"%s\" is not registered",
        type.getVersion(),
        type.getName());
    return registration;
  }
}
