package dev.baton.replica;

import dev.baton.core.apply.ApplyObserver;
import dev.baton.core.apply.ArchiveReadPlanner;
import dev.baton.core.apply.EntryView;
import dev.baton.core.apply.StateMachine;
import dev.baton.core.port.MissingRecords;
import dev.baton.core.port.StateStore;
import dev.baton.core.state.ShardState;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.ResultCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The production state machine, which a {@link TestNode} runs for entries with a format version.
 */
final class RealShardState implements ApplyObserver {
  final Map<Long, List<ResultCode>> resultsByIndex = new ConcurrentHashMap<>();

  private final ShardState state;
  private final StateMachine stateMachine;
  private final List<ResultCode> results = new ArrayList<>();

  RealShardState(StateStore store) {
    state = new ShardState(store);
    stateMachine = new StateMachine("test", state, this);
  }

  Set<MissingRecords> listMissingRecords(EntryView entry) {
    return ArchiveReadPlanner.listMissingRecords(state, entry);
  }

  void applyEntry(long index, long term, EntryView entry) {
    results.clear();
    stateMachine.applyEntry(index, term, entry);
    resultsByIndex.put(index, List.copyOf(results));
  }

  void saveChanges() {
    state.saveChanges();
  }

  @Override
  public void onCommandApplied(CommandResult result) {
    results.add(result.getCode());
  }
}
