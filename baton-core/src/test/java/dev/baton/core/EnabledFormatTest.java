package dev.baton.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.LogEntry;
import org.junit.jupiter.api.Test;

class EnabledFormatTest extends ShardFixture {
  @Test
  void leaderWritesEnabledFormatVersionFromItsNextEntryOn() {
    for (int version : new int[] {FormatVersions.OLDEST_LOG_ENTRY, FormatVersions.LOG_ENTRY}) {
      formatVersion = version;
      committedEntries.clear();

      startTask("task-" + version);

      assertThat(committedEntries).map(LogEntry::getFormatVersion).containsOnly(version);
    }
  }
}
