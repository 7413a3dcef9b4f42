package dev.baton.testkit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.sdk.TaskDefinition;
import dev.baton.sdk.TaskFailedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays histories of {@link RandomProgram} that the SDKs and test kits of releases recorded. */
@Timeout(60)
class ReleasedHistoryTest {
  record SentSchedule(List<String> days, List<RandomProgram.Guest> guests) {}

  static List<Named<TaskSnapshot>> listHistories() throws IOException {
    List<Named<TaskSnapshot>> histories = new ArrayList<>();
    for (String release : List.of("866e7f8", "ea5cedf")) {
      try (var archive =
          new ZipInputStream(
              requireNonNull(
                  ReleasedHistoryTest.class.getResourceAsStream(
                      "/" + release + "-histories.zip")))) {
        for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
          histories.add(
              Named.of(
                  release + "/" + entry.getName(), TaskSnapshot.parseFrom(archive.readAllBytes())));
        }
      }
    }
    return histories;
  }

  @ParameterizedTest
  @MethodSource("listHistories")
  void replaysAtEveryResultAndEndsAsRecorded(TaskSnapshot history) {
    var ending = new AtomicReference<String>();
    TaskDefinition<Long, String> code =
        (context, seed) -> {
          try {
            ending.set(new RandomProgram(context, seed, () -> 0).runProgram());
            return ending.get();
          } catch (TaskFailedException e) {
            ending.set(e.getMessage());
            throw e;
          }
        };
    List<HistoryEvent> events = history.getEventsList();

    for (int eventCount = 1; eventCount < events.size(); eventCount++) {
      if (events.get(eventCount - 1).hasStepCompleted()) {
        TaskSnapshot prefix =
            history.toBuilder().clearEvents().addAllEvents(events.subList(0, eventCount)).build();
        HistoryReplayer.replayHistory(prefix.toByteArray(), Long.class, code);
      }
    }
    ending.set(null);
    HistoryReplayer.replayHistory(history.toByteArray(), Long.class, code);

    StateChanged finalChange = events.getLast().getStateChanged();
    switch (finalChange.getState()) {
      case TASK_STATE_COMPLETED ->
          assertThat(ending)
              .hasValue(JsonCodec.PAYLOAD.readValue(finalChange.getResult(), String.class));
      case TASK_STATE_FAILED -> assertThat(ending).hasValue(finalChange.getReason());
      // That SDK could not replay its own history, because of a set or a compensation function.
      default -> {
        assertThat(finalChange.getReason()).startsWith("Replay mismatch");
        assertEndingOfSuspendedTask(events, ending.get());
      }
    }
  }

  /** The ending is the recorded reason to compensate, or else has the sets as they were sent. */
  private static void assertEndingOfSuspendedTask(List<HistoryEvent> events, String ending) {
    Optional<StateChanged> decision =
        events.stream()
            .map(HistoryEvent::getStateChanged)
            .filter(change -> change.getState() == TaskState.TASK_STATE_COMPENSATING)
            .findFirst();
    if (decision.isPresent()) {
      assertThat(ending).isEqualTo(decision.get().getReason());
      return;
    }
    List<String> schedules =
        events.stream()
            .map(event -> event.getStepScheduled().getDefinition().getRequest())
            .filter(request -> request.getPath().equals("/list"))
            .map(request -> JsonCodec.PAYLOAD.readValue(request.getBody(), SentSchedule.class))
            .map(
                sent ->
                    List.of(sent.days(), sent.guests().stream().map(guest -> guest.name).toList())
                        .toString())
            .toList();
    assertThat(schedules).isNotEmpty();
    assertThat(ending).containsSubsequence(schedules);
  }
}
