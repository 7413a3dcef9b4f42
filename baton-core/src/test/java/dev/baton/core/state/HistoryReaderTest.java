package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.protocol.HistoryEvent;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HistoryReaderTest {
  private final InMemoryStateStore store = new InMemoryStateStore();
  private final HistoryReader reader = new HistoryReader(store);
  private long appliedIndex;

  @Test
  void returnsRequestedRange() {
    HistoryEvent first = writeEvent(1, 0);
    assertThat(reader.readEvents(1, 0, 1)).containsExactly(first);

    HistoryEvent second = writeEvent(1, 1);
    HistoryEvent otherTaskEvent = writeEvent(2, 0);
    assertThat(reader.readEvents(1, 0, 2)).containsExactly(first, second);
    assertThat(reader.readEvents(1, 0, 1)).containsExactly(first);
    assertThat(reader.readEvents(1, 1, 2)).containsExactly(second);
    assertThat(reader.readEvents(2, 0, 1)).containsExactly(otherTaskEvent);
  }

  @Test
  void rejectsIncompleteHistory() {
    HistoryEvent second = writeEvent(1, 1);
    assertThatIllegalStateException().isThrownBy(() -> reader.readEvents(1, 0, 2));

    HistoryEvent first = writeEvent(1, 0);
    assertThat(reader.readEvents(1, 0, 2)).containsExactly(first, second);
  }

  private HistoryEvent writeEvent(long instance, int sequence) {
    HistoryEvent event =
        HistoryEvent.newBuilder().setSequence(sequence).setTimeMillis(++appliedIndex).build();
    byte[] key = StateKeys.encodeEventKey(instance, sequence);
    store.write(appliedIndex, List.of(new Mutation(Keyspace.HISTORY, key, event.toByteArray())));
    return event;
  }
}
