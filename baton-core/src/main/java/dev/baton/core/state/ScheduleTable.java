package dev.baton.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.protocol.PutSchedule;
import dev.baton.protocol.ScheduleRecord;
import java.util.Collection;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The schedules of a shard. The heap holds their records, and only the store their inputs. */
public final class ScheduleTable {
  private final NavigableMap<String, ScheduleRecord> recordsById = new TreeMap<>();
  private final StateTransaction transaction;

  ScheduleTable(StateReader store, StateTransaction transaction) {
    this.transaction = transaction;
    byte[] prefix = {StateKeys.SCHEDULE};
    store.scan(
        Keyspace.INDEX,
        prefix,
        StateKeys.computePrefixEnd(prefix),
        (key, value) -> {
          ScheduleRecord record = StoredValues.parseValue(ScheduleRecord.parser(), value);
          recordsById.put(record.getScheduleId(), record);
          return true;
        });
  }

  public int getScheduleCount() {
    return recordsById.size();
  }

  public @Nullable ScheduleRecord findSchedule(String scheduleId) {
    return recordsById.get(scheduleId);
  }

  /** Returns a view, in the order of the IDs. */
  public Collection<ScheduleRecord> getSchedulesAfter(String scheduleId) {
    return Collections.unmodifiableCollection(recordsById.tailMap(scheduleId, false).values());
  }

  /** Returns a read for any thread. A later one may see a replacement, or null after a deletion. */
  public Supplier<@Nullable PutSchedule> prepareDefinitionRead(String scheduleId) {
    Supplier<byte @Nullable []> read =
        transaction.prepareIndexRead(encodeKey(StateKeys.SCHEDULE_DEFINITION, scheduleId));
    return () -> {
      byte[] value = read.get();
      return value == null ? null : StoredValues.parseValue(PutSchedule.parser(), value);
    };
  }

  public void putDefinition(PutSchedule definition) {
    byte[] key = encodeKey(StateKeys.SCHEDULE_DEFINITION, definition.getSchedule().getScheduleId());
    transaction.putValue(Keyspace.INDEX, key, definition.toByteArray());
  }

  public void putRecord(ScheduleRecord record) {
    recordsById.put(record.getScheduleId(), record);
    transaction.putValue(
        Keyspace.INDEX,
        encodeKey(StateKeys.SCHEDULE, record.getScheduleId()),
        record.toByteArray());
  }

  /** Returns false if there is no such schedule. */
  public boolean removeSchedule(String scheduleId) {
    if (recordsById.remove(scheduleId) == null) {
      return false;
    }
    transaction.deleteValue(Keyspace.INDEX, encodeKey(StateKeys.SCHEDULE, scheduleId));
    transaction.deleteValue(Keyspace.INDEX, encodeKey(StateKeys.SCHEDULE_DEFINITION, scheduleId));
    return true;
  }

  private static byte[] encodeKey(byte tag, String scheduleId) {
    return Bytes.concat(new byte[] {tag}, scheduleId.getBytes(UTF_8));
  }
}
