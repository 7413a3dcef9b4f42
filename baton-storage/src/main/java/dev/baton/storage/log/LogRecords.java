package dev.baton.storage.log;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.HardState;
import dev.baton.raft.Lineage;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.LogPosition;
import dev.baton.raft.LossTerms;
import dev.baton.raft.Snapshot;
import dev.baton.raft.Write;
import dev.baton.storage.format.RecoveryStatus;
import dev.baton.storage.format.SnapshotDescriptor;
import dev.baton.storage.format.StoredLineage;
import dev.baton.storage.format.StoredPosition;
import dev.baton.storage.format.VoterConfiguration;
import java.util.ArrayList;
import java.util.List;

/** Converts between the values of the Raft core and their stored forms. */
public final class LogRecords {
  private LogRecords() {}

  public static VoterConfiguration encodeConfiguration(Configuration configuration) {
    return VoterConfiguration.newBuilder()
        .addAllVoterNames(configuration.voterNames())
        .addAllOldVoterNames(configuration.oldVoterNames())
        .addAllNextVoterNames(configuration.nextVoterNames())
        .setLineage(encodeLineage(configuration.lineage()))
        .build();
  }

  public static Configuration decodeConfiguration(VoterConfiguration voters) {
    return new Configuration(
        voters.getVoterNamesList(),
        voters.getOldVoterNamesList(),
        voters.getNextVoterNamesList(),
        decodeLineage(voters.getLineage()));
  }

  public static StoredLineage encodeLineage(Lineage lineage) {
    StoredLineage.Builder stored =
        StoredLineage.newBuilder()
            .setAcceptedLossTerm(lineage.lossTerms().acceptedTerm())
            .setPossibleLossTerm(lineage.lossTerms().possibleTerm())
            .setConfirmedDiskTerm(lineage.lossTerms().confirmedTerm())
            .setRollbackTerm(lineage.lossTerms().rollbackTerm());
    for (Lineage.Branch branch : lineage.branches()) {
      StoredLineage.Branch.Builder storedBranch =
          stored
              .addBranchesBuilder()
              .setId(branch.id())
              .setCreationMillis(branch.creationMillis())
              .setFirstIndex(branch.firstIndex());
      for (LogPosition start : branch.inheritedTermStarts()) {
        storedBranch.addInheritedTermStartsBuilder().setTerm(start.term()).setIndex(start.index());
      }
    }
    return stored.build();
  }

  public static Lineage decodeLineage(StoredLineage stored) {
    return new Lineage(
        Lists.transform(stored.getBranchesList(), LogRecords::decodeBranch),
        new LossTerms(
            stored.getAcceptedLossTerm(),
            stored.getPossibleLossTerm(),
            stored.getConfirmedDiskTerm(),
            stored.getRollbackTerm()));
  }

  private static Lineage.Branch decodeBranch(StoredLineage.Branch branch) {
    return new Lineage.Branch(
        branch.getId(),
        branch.getCreationMillis(),
        branch.getFirstIndex(),
        Lists.transform(
            branch.getInheritedTermStartsList(),
            start -> new LogPosition(start.getTerm(), start.getIndex())));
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

  public static StoredPosition encodePosition(LineagePosition position) {
    return StoredPosition.newBuilder()
        .setLineage(encodeLineage(position.lineage()))
        .setTerm(position.position().term())
        .setIndex(position.position().index())
        .build();
  }

  public static LineagePosition decodePosition(StoredPosition stored) {
    return new LineagePosition(
        decodeLineage(stored.getLineage()), new LogPosition(stored.getTerm(), stored.getIndex()));
  }

  static List<LogRecord> encodeWrites(List<Write> writes) {
    var records = new ArrayList<LogRecord>();
    writes.forEach(write -> records.addAll(encodeWrite(write)));
    return records;
  }

  private static List<LogRecord> encodeWrite(Write write) {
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

  /** A crash can leave only the first record, so the one that ends a loss is the last. */
  private static List<LogRecord> encodeHardState(int shard, HardState state) {
    ByteString votedFor = ByteString.copyFromUtf8(Strings.nullToEmpty(state.votedFor()));
    RecoveryStatus status =
        RecoveryStatus.newBuilder()
            .setRecordsLost(state.hasLostRecords())
            .setAcceptedLossTerm(state.lossTerms().acceptedTerm())
            .setPossibleLossTerm(state.lossTerms().possibleTerm())
            .setConfirmedDiskTerm(state.lossTerms().confirmedTerm())
            .setRollbackTerm(state.lossTerms().rollbackTerm())
            .build();
    return List.of(
        new LogRecord(RecordType.VOTE, shard, state.commitIndex(), state.term(), votedFor),
        new LogRecord(RecordType.RECOVERY_STATUS, shard, 0, 0, status.toByteString()));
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
