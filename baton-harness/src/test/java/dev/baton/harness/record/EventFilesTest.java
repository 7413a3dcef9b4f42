package dev.baton.harness.record;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.CallEnded;
import dev.baton.harness.record.Event.Disposition;
import dev.baton.harness.record.Event.Ending;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EventFilesTest {
  @TempDir Path directory;

  @Test
  void keepsEveryEventOfConcurrentWritersThatFillTheBuffer() throws IOException {
    new EventWriter(directory, Component.CLIENTS).close();
    try (var writer = new EventWriter(directory, Component.PROVIDERS)) {
      IntStream.range(0, 4)
          .parallel()
          .forEach(taskIndex -> createEvents(taskIndex).forEach(writer));
    }

    try (var index = new EventIndex(List.of(new Recording(directory, 0)))) {
      assertThat(index.getTaskCount()).isEqualTo(4);
      for (int taskIndex = 0; taskIndex < 4; taskIndex++) {
        assertThat(index.readEvents(taskIndex)).isEqualTo(createEvents(taskIndex));
      }
    }
  }

  @Test
  void tailerWaitsForRestOfPartialFrame() throws IOException {
    var event = new CallEnded(1, 2, 3, 0, 4, Ending.REPLY_LOST);
    ByteBuffer frame = ByteBuffer.wrap(new byte[EventCodec.MAX_FRAME_BYTES]);
    EventCodec.writeFrame(event, frame);
    Path file =
        Files.write(Component.PROVIDERS.resolveFile(directory), Arrays.copyOf(frame.array(), 5));
    List<Event> events = new ArrayList<>();

    try (var tailer = new EventTailer(directory, Component.PROVIDERS)) {
      tailer.readNewEvents(events::add);
      assertThat(events).isEmpty();

      Files.write(
          file, Arrays.copyOfRange(frame.array(), 5, frame.position()), StandardOpenOption.APPEND);
      tailer.readNewEvents(events::add);
      assertThat(events).containsExactly(event);
    }
  }

  private static List<CallArrived> createEvents(int taskIndex) {
    return IntStream.range(0, 100_000)
        .mapToObj(
            time ->
                new CallArrived(
                    taskIndex,
                    63,
                    time,
                    Event.UNKNOWN_REGION,
                    7,
                    -time,
                    time,
                    Disposition.REJECTED,
                    503,
                    9,
                    2000))
        .toList();
  }
}
