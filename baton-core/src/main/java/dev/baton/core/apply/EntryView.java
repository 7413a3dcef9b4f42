package dev.baton.core.apply;

import dev.baton.core.state.TaskKey;
import dev.baton.protocol.Command;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.wire.Slice;
import dev.baton.protocol.wire.WireReader;
import dev.baton.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A serialized {@link LogEntry}, decoded as far as apply needs. It refers to the entry's bytes, and
 * apply retains none of them. See {@link CommandView}.
 */
public final class EntryView {
  private final LogEntry otherFields;
  private int reportCount;

  final List<CommandView> commands = new ArrayList<>();

  /** The tasks of the commands that have a view. */
  final List<TaskKey> taskKeys = new ArrayList<>();

  /** Throws an unchecked exception if {@code bytes} is malformed. */
  public EntryView(Slice bytes) {
    var header = new WireWriter();
    List<Command> parsedCommands = new ArrayList<>();
    for (var field = new WireReader(bytes); field.readField(); ) {
      if (field.getFieldNumber() == LogEntry.COMMANDS_FIELD_NUMBER) {
        commands.add(readCommand(field.getSlice(), parsedCommands));
      } else {
        header.writeFields(field.getField());
      }
    }
    LogEntry message = header.getSlice().parseMessage(LogEntry.parser());
    otherFields =
        parsedCommands.isEmpty()
            ? message
            : message.toBuilder().addAllCommands(parsedCommands).build();
  }

  public EntryView(LogEntry entry) {
    this(Slice.encodeMessage(entry));
  }

  /** Returns the entry without its updates, attempt reports and timers. */
  public LogEntry getOtherFields() {
    return otherFields;
  }

  public int getReportCount() {
    return reportCount;
  }

  public List<String> listUpdatedTaskIds() {
    List<String> taskIds = new ArrayList<>();
    for (CommandView command : commands) {
      if (command instanceof UpdateView update) {
        taskIds.add(update.task.id().decodeText());
      }
    }
    return taskIds;
  }

  /** The kinds with a view have the lowest field numbers, so they come first. */
  private CommandView readCommand(Slice bytes, List<Command> parsedCommands) {
    var field = new WireReader(bytes);
    return switch (field.readField() ? field.getFieldNumber() : 0) {
      case Command.UPDATE_TASK_FIELD_NUMBER -> {
        var update = new UpdateView(field.getSlice());
        taskKeys.add(update.task);
        yield update;
      }
      case Command.REPORT_ATTEMPT_FIELD_NUMBER -> {
        var report = new ReportView(field.getSlice());
        taskKeys.add(report.step.task());
        reportCount++;
        yield report;
      }
      case Command.FIRE_TIMER_FIELD_NUMBER -> {
        var timer = new TimerView(field.openMessage());
        taskKeys.add(timer.step.task());
        yield timer;
      }
      default -> {
        Command command = bytes.parseMessage(Command.parser());
        parsedCommands.add(command);
        yield new CommandView.Parsed(command);
      }
    };
  }
}
