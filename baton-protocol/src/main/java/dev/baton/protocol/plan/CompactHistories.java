package dev.baton.protocol.plan;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.protocol.ByteRange;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Messages;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskHistory;
import dev.baton.protocol.TaskHistoryOrBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Removes from a plan's history the payloads that its replay does not read: the input's bodies of
 * steps that are already scheduled, and the successful replies if it has {@code ignores_replies}.
 *
 * <p>Invariant: a worker never sends a recorded step again, so no placeholder reaches a provider.
 */
public final class CompactHistories {
  /** A placeholder is a JSON string of the body's length, which preserves all offsets. */
  private static final int MIN_PLACEHOLDER_BYTES = 2;

  private CompactHistories() {}

  public static void compactHistory(TaskHistory.Builder history) {
    List<HistoryEvent> events = parseEvents(history);
    ByteString input = events.getFirst().getStarted().getInput();
    history
        .setIsCompactPlan(true)
        .setEvents(
            0,
            replaceInput(events.getFirst(), removeRanges(input, listUsedRanges(events)))
                .toByteString());
    if (!events.getFirst().getStarted().getIgnoresReplies()) {
      return;
    }
    for (int index = 1; index < events.size(); index++) {
      StepResult result = events.get(index).getStepCompleted().getResult();
      if (result.getOutcome() == Outcome.OUTCOME_SUCCEEDED && result.hasResponse()) {
        HistoryEvent.Builder event = events.get(index).toBuilder();
        event.getStepCompletedBuilder().setResult(result.toBuilder().clearResponse());
        history.setEvents(index, event.build().toByteString());
      }
    }
  }

  /** Returns the events of any history. The input of a compact one has placeholders. */
  public static List<HistoryEvent> expandHistory(TaskHistory history) {
    List<HistoryEvent> events = parseEvents(history);
    if (history.getIsCompactPlan()) {
      HistoryEvent start = events.getFirst();
      events.set(
          0,
          replaceInput(
              start, insertPlaceholders(start.getStarted().getInput(), listUsedRanges(events))));
    }
    return events;
  }

  private static List<HistoryEvent> parseEvents(TaskHistoryOrBuilder history) {
    List<HistoryEvent> events = new ArrayList<>(history.getEventsCount());
    for (int index = 0; index < history.getEventsCount(); index++) {
      events.add(Messages.parseWithoutCopy(HistoryEvent.parser(), history.getEvents(index)));
    }
    return events;
  }

  /** Returns disjoint ranges in ascending order. A retried compensation needs its body again. */
  private static List<ByteRange> listUsedRanges(List<HistoryEvent> events) {
    List<ByteRange> ranges = new ArrayList<>();
    int endOffset = 0;
    for (HistoryEvent event : events) {
      StepDefinition step = event.getStepScheduled().getDefinition();
      ByteRange range = step.getRequest().getBodyInInput();
      if (!step.getCompensation()
          && range.getLength() >= MIN_PLACEHOLDER_BYTES
          && range.getOffset() >= endOffset) {
        ranges.add(range);
        endOffset = range.getOffset() + range.getLength();
      }
    }
    return ranges;
  }

  private static ByteString removeRanges(ByteString input, List<ByteRange> ranges) {
    List<ByteString> parts = new ArrayList<>(ranges.size() + 1);
    int offset = 0;
    for (ByteRange range : ranges) {
      parts.add(input.substring(offset, range.getOffset()));
      offset = range.getOffset() + range.getLength();
    }
    parts.add(input.substring(offset));
    return ByteString.copyFrom(parts);
  }

  private static ByteString insertPlaceholders(ByteString compactInput, List<ByteRange> ranges) {
    byte[] input =
        new byte[compactInput.size() + ranges.stream().mapToInt(ByteRange::getLength).sum()];
    ByteBuffer source = compactInput.asReadOnlyByteBuffer();
    int offset = 0;
    for (ByteRange range : ranges) {
      source.get(input, offset, range.getOffset() - offset);
      offset = range.getOffset() + range.getLength();
      Arrays.fill(input, range.getOffset(), offset, (byte) ' ');
      input[range.getOffset()] = '"';
      input[offset - 1] = '"';
    }
    source.get(input, offset, source.remaining());
    return UnsafeByteOperations.unsafeWrap(input);
  }

  private static HistoryEvent replaceInput(HistoryEvent start, ByteString input) {
    return start.toBuilder().setStarted(start.getStarted().toBuilder().setInput(input)).build();
  }
}
