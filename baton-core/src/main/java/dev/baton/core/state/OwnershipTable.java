package dev.baton.core.state;

import dev.baton.core.port.Keyspace;
import dev.baton.protocol.GroupId;
import dev.baton.protocol.GroupRecord;
import dev.baton.protocol.TaskHash;
import dev.baton.protocol.TaskHeader;
import dev.baton.protocol.TaskType;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The ownership groups of a shard. */
public final class OwnershipTable {
  public static final int RANGES_PER_TYPE = 16;

  private final Map<GroupId, OwnershipGroup> groups = new LinkedHashMap<>();
  private final StateTransaction transaction;
  private final TaskMemory memory;

  OwnershipTable(StateTransaction transaction, TaskMemory memory) {
    this.memory = memory;
    this.transaction = transaction;
  }

  public Collection<OwnershipGroup> getGroups() {
    return Collections.unmodifiableCollection(groups.values());
  }

  public @Nullable OwnershipGroup findGroup(GroupId id) {
    return groups.get(id);
  }

  public static GroupId computeGroupId(TaskHeader header, int typeVersion) {
    return GroupId.newBuilder()
        .setType(TaskType.newBuilder().setName(header.getType()).setVersion(typeVersion))
        .setRangeIndex(Math.floorMod(TaskHash.computeSlot(header.getTaskId()), RANGES_PER_TYPE))
        .build();
  }

  public void updateGroup(OwnershipGroup group, GroupRecord record) {
    group.record = record;
    group.archivedRecord = null;
    transaction.putValue(
        Keyspace.LIVE, StateKeys.encodeGroupKey(record.getId()), record.toByteArray());
  }

  /** Removes the groups that have neither a task nor an owner assigned in {@code currentTerm}. */
  public void removeUnusedGroups(long currentTerm) {
    for (OwnershipGroup group : List.copyOf(groups.values())) {
      if (group.isEmpty() && !(group.record.hasOwner() && group.record.getTerm() == currentTerm)) {
        groups.remove(group.record.getId());
        memory.removeGroup(group);
        transaction.deleteValue(Keyspace.LIVE, StateKeys.encodeGroupKey(group.record.getId()));
      }
    }
  }

  OwnershipGroup getOrCreateGroup(TaskHeader header, int typeVersion) {
    GroupId id = computeGroupId(header, typeVersion);
    OwnershipGroup group = groups.get(id);
    if (group == null) {
      group = addGroup(GroupRecord.newBuilder().setId(id).build());
      updateGroup(group, group.record);
    }
    return group;
  }

  OwnershipGroup addGroup(GroupRecord record) {
    OwnershipGroup group = memory.addGroup(record);
    groups.put(record.getId(), group);
    return group;
  }
}
