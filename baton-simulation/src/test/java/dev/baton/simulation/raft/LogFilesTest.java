package dev.baton.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.LogPosition;
import dev.baton.raft.Snapshot;
import dev.baton.raft.Write;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LogFilesTest {
  @Test
  void keepsTermBeforeFirstEntryAfterLaterSnapshot() {
    try (var files = new LogFiles(1, new SplittableRandom(1))) {
      // The first entries fill a segment, and the snapshot is saved after the next one.
      files.saveWrites(List.of(createAppend(1, 100)));
      files.saveWrites(List.of(createAppend(101, 110), createSnapshot(100)));
      files.releaseEntries(0, 101);
      files.rebootMachine();
      assertThat(files.describeLog(0).basePosition()).isEqualTo(new LogPosition(1, 100));

      files.saveWrites(List.of(createSnapshot(105)));
      files.rebootMachine();

      assertThat(files.describeLog(0).basePosition()).isEqualTo(new LogPosition(1, 100));
    }
  }

  private static Write createAppend(long firstIndex, long lastIndex) {
    return new Write.AppendEntries(
        0,
        LongStream.rangeClosed(firstIndex, lastIndex)
            .mapToObj(index -> new Entry(1, index, new Command(1, 0)))
            .toList());
  }

  private static Write createSnapshot(long index) {
    var snapshot = new Snapshot(new LogPosition(1, index), new Configuration(List.of("a")), index);
    return new Write.SaveSnapshot(0, snapshot, /* discardsEntries= */ false);
  }
}
