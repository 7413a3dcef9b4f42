package dev.baton.core.leader;

import dev.baton.core.apply.EntryView;
import dev.baton.protocol.SuspectTask;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The suspects in the entries that this process has applied, with which a new leader continues the
 * worker loss counts. They are not part of the replicated state.
 */
public final class SuspectTasks {
  /** Only a task that ends without an update leaves its record behind. The oldest is dropped. */
  private static final int MAX_SUSPECT_COUNT = 8192;

  private final SequencedMap<String, SuspectTask> suspectsByTaskId = new LinkedHashMap<>();

  public void observeEntry(EntryView entry) {
    for (SuspectTask suspect : entry.getOtherFields().getSuspectTasksList()) {
      suspectsByTaskId.putLast(suspect.getTaskId(), suspect);
      if (suspectsByTaskId.size() > MAX_SUSPECT_COUNT) {
        suspectsByTaskId.pollFirstEntry();
      }
    }
    if (!suspectsByTaskId.isEmpty()) {
      entry.listUpdatedTaskIds().forEach(suspectsByTaskId::remove);
    }
  }

  /** Must be called when entries are skipped, because they may contain the suspects' updates. */
  public void clear() {
    suspectsByTaskId.clear();
  }

  Collection<SuspectTask> getSuspects() {
    return suspectsByTaskId.values();
  }
}
