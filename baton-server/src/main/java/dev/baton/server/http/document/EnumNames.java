package dev.baton.server.http.document;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableBiMap;
import dev.baton.protocol.Interruption;
import dev.baton.protocol.MemberState;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepState;
import dev.baton.protocol.TaskState;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The names that the HTTP API uses for the constants of a protocol enum. */
public final class EnumNames<E extends Enum<E>> {
  public static final EnumNames<TaskState> TASK_STATES =
      new EnumNames<>(TaskState.class, "TASK_STATE_");
  public static final EnumNames<Outcome> OUTCOMES = new EnumNames<>(Outcome.class, "OUTCOME_");
  static final EnumNames<StepKind> STEP_KINDS = new EnumNames<>(StepKind.class, "STEP_KIND_");
  static final EnumNames<StepState> STEP_STATES = new EnumNames<>(StepState.class, "STEP_STATE_");
  static final EnumNames<Interruption> INTERRUPTIONS =
      new EnumNames<>(Interruption.class, "INTERRUPTION_");

  static final EnumNames<MemberState> MEMBER_STATES =
      new EnumNames<>(MemberState.class, "MEMBER_STATE_");

  private final ImmutableBiMap<E, String> names;

  private EnumNames(Class<E> type, String prefix) {
    var builder = ImmutableBiMap.<E, String>builder();
    for (E constant : type.getEnumConstants()) {
      if (constant.name().startsWith(prefix) && !constant.name().endsWith("_UNSPECIFIED")) {
        builder.put(constant, Ascii.toLowerCase(constant.name().substring(prefix.length())));
      }
    }
    names = builder.buildOrThrow();
  }

  public String getName(E constant) {
    String name = names.get(constant);
    return name == null ? "unknown" : name;
  }

  public @Nullable E findConstant(String name) {
    return names.inverse().get(name);
  }

  public Set<String> listNames() {
    return names.values();
  }
}
