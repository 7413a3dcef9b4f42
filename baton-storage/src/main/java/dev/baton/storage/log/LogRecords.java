package dev.baton.storage.log;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.HardState;
import dev.baton.raft.LogPosition;
import dev.baton.raft.Snapshot;
import dev.baton.raft.Write;
import dev.baton.storage.format.SnapshotDescriptor;
import dev.baton.storage.format.VoterConfiguration;
import java.util.List;

/** Converts between the values of the Raft core and their stored forms. */
public final class LogRecords {
  private LogRecords() {}

  public static VoterConfiguration encodeConfiguration(Configuration configuration) {
    return VoterConfiguration.newBuilder()
        .addAllVoterNames(configuration.voterNames())
        .addAllOldVoterNames(configuration.oldVoterNames())
        .addAllNextVoterNames(configuration.nextVoterNames())
        .build();
  }

  public static Configuration decodeConfiguration(VoterConfiguration voters) {
    return new Configuration(
        voters.getVoterNamesList(), voters.getOldVoterNamesList(), voters.getNextVoterNamesList());
  }

  public static SnapshotDescriptor encodeSnapshot(Snapshot snapshot) {
    return SnapshotDescriptor.newBuilder()
        .setIndex(snapshot.position().index())
        .setTerm(snapshot.position().term())
        .setStoreAppliedIndex(snapshot.storeIndex())
        .setConfiguration(encodeConfiguration(snapshot.configuration()))
        .build();
  }

  public static Snapshot decodeSnapshot(SnapshotDescriptor descriptor) {
    return new Snapshot(
        new LogPosition(descriptor.getTerm(), descriptor.getIndex()),
        decodeConfiguration(descriptor.getConfiguration()),
        descriptor.getStoreAppliedIndex());
  }

  static List<LogRecord> encodeWrite(Write write) {
    int shard = write.shard();
    return switch (write) {
      case Write.AppendEntries append ->
          append.entries().stream().map(entry -> encodeEntry(shard, entry)).toList();
      case Write.SaveHardState save -> encodeHardState(shard, save.hardState());
      case Write.TruncateSuffix(int _, long index) ->
          List.of(new LogRecord(RecordType.TRUNCATION, shard, index, 0, ByteString.EMPTY));
      case Write.SaveSnapshot save ->
          List.of(
              new LogRecord(
                  save.discardsEntries() ? RecordType.RESET : RecordType.SNAPSHOT,
                  shard,
                  0,
                  0,
                  encodeSnapshot(save.snapshot()).toByteString()));
      case Write.MarkJoined _ -> List.of();
    };
  }

  /** A crash can leave a prefix of these records, so the one that ends a loss is the last. */
  private static List<LogRecord> encodeHardState(int shard, HardState state) {
    ByteString votedFor = ByteString.copyFromUtf8(Strings.nullToEmpty(state.votedFor()));
    return List.of(
        new LogRecord(
            RecordType.ACCEPTED_LOSS, shard, 0, state.acceptedLossTerm(), ByteString.EMPTY),
        new LogRecord(RecordType.VOTE, shard, state.commitIndex(), state.term(), votedFor),
        new LogRecord(
            RecordType.LOST_RECORDS, shard, state.hasLostRecords() ? 1 : 0, 0, ByteString.EMPTY));
  }

  private static LogRecord encodeEntry(int shard, Entry entry) {
    return entry.payload() instanceof Configuration configuration
        ? new LogRecord(
            RecordType.CONFIGURATION,
            shard,
            entry.index(),
            entry.term(),
            encodeConfiguration(configuration).toByteString())
        : new LogRecord(
            RecordType.DATA,
            shard,
            entry.index(),
            entry.term(),
            ((EntryPayload) entry.payload()).getBytes());
  }
}
