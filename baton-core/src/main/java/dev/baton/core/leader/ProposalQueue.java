package dev.baton.core.leader;

import static dev.baton.protocol.ResultCode.RESULT_CODE_COMMIT_UNKNOWN;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NOT_LEADER;

import dev.baton.core.apply.CommandResults;
import dev.baton.core.port.ReplicatedLog;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.GatewayReport;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.SuspectTask;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Packs a leader's commands into pipelined log entries, and returns each command's result. */
final class ProposalQueue {
  /** An entry is closed at this size, so it exceeds it by less than one command. */
  private static final int TARGET_ENTRY_BYTES = 512 << 10;

  private static final int MAX_IN_FLIGHT_BYTES = 8 << 20;
  private static final int MAX_IN_FLIGHT_ENTRY_COUNT = 64;
  private static final int MAX_SUSPECTS_PER_ENTRY = 64;

  /** Changes nothing. */
  private static final Command EMPTY_REPORT =
      Command.newBuilder().setGatewayReport(GatewayReport.getDefaultInstance()).build();

  private record Proposal(Command command, Consumer<CommandResult> callback) {}

  private record InFlightEntry(long sequence, long proposedAtNanos, int sizeBytes) {}

  private final Deque<Proposal> queued = new ArrayDeque<>();
  private final Deque<Proposal> inFlight = new ArrayDeque<>();
  private final Deque<InFlightEntry> inFlightEntries = new ArrayDeque<>();
  private final SequencedMap<String, SuspectTask> queuedSuspects = new LinkedHashMap<>();
  private final SendLease lease;
  private final ShardClock clock;
  private final EntryPacer pacer;
  private final ReplicatedLog log;
  private final long term;
  private int entryFormat = FormatVersions.OLDEST_WRITTEN_LOG_ENTRY;
  private long lastSequence;
  private long queuedBytes;
  private long inFlightBytes;

  ProposalQueue(ReplicatedLog log, long term, SendLease lease, ShardClock clock, EntryPacer pacer) {
    this.clock = clock;
    this.lease = lease;
    this.pacer = pacer;
    this.log = log;
    this.term = term;
  }

  /**
   * Queues a command. {@code callback} runs directly after the command is applied, before the next
   * one, or when the leadership ends.
   */
  void addCommand(Command command, Consumer<CommandResult> callback) {
    queued.add(new Proposal(command, callback));
    queuedBytes += command.getSerializedSize();
  }

  /** Runs {@code callback} after those of all earlier commands. */
  void addBarrier(Runnable callback) {
    addCommand(EMPTY_REPORT, result -> callback.run());
  }

  /** Queues {@code suspect} in place of any queued record of the same task. */
  void addSuspect(SuspectTask suspect) {
    queuedSuspects.put(suspect.getTaskId(), suspect);
  }

  /** Must precede the task's update, which a queued record could otherwise follow in the log. */
  void removeSuspect(String taskId) {
    queuedSuspects.remove(taskId);
  }

  /**
   * Returns whether {@code result} comes from the end of the leadership, rather than from apply.
   */
  static boolean isAborted(CommandResult result) {
    return result.getCode() == RESULT_CODE_NOT_LEADER
        || result.getCode() == RESULT_CODE_COMMIT_UNKNOWN;
  }

  void raiseEntryFormat(int formatVersion) {
    entryFormat = Math.max(entryFormat, formatVersion);
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Returns the recent commit latency above its minimum, or 0 if nothing awaits a commit. */
  long getQueueingDelayNanos() {
    return isIdle() ? 0 : pacer.getExcessLatencyNanos();
  }

  /** Scans the commands that are queued or in flight. */
  boolean hasUnappliedCommand(Predicate<Command> filter) {
    return Stream.concat(inFlight.stream(), queued.stream())
        .map(Proposal::command)
        .anyMatch(filter);
  }

  boolean hasQueuedCommands() {
    return !queued.isEmpty();
  }

  boolean isIdle() {
    return queued.isEmpty() && inFlightEntries.isEmpty();
  }

  void proposeQueuedCommands(long nowNanos) {
    while (!(queued.isEmpty() && queuedSuspects.isEmpty())
        && (queuedBytes >= TARGET_ENTRY_BYTES || pacer.isEntryDue(nowNanos))
        && inFlightBytes < MAX_IN_FLIGHT_BYTES
        && inFlightEntries.size() < MAX_IN_FLIGHT_ENTRY_COUNT) {
      proposeEntry(nowNanos);
    }
  }

  /** Proposes one entry, which is empty if no command is queued. */
  void proposeEntry(long nowNanos) {
    LogEntry.Builder entry =
        LogEntry.newBuilder()
            .setFormatVersion(entryFormat)
            .setSequence(++lastSequence)
            .setSendLeaseExtensionMillis(lease.selectExtensionMillis(nowNanos));
    clock.stampEntry(entry);
    while (!queuedSuspects.isEmpty() && entry.getSuspectTasksCount() < MAX_SUSPECTS_PER_ENTRY) {
      entry.addSuspectTasks(queuedSuspects.pollFirstEntry().getValue());
    }
    int sizeBytes = 0;
    while (!queued.isEmpty() && sizeBytes < TARGET_ENTRY_BYTES) {
      Proposal proposal = queued.remove();
      inFlight.add(proposal);
      entry.addCommands(proposal.command());
      sizeBytes += proposal.command().getSerializedSize();
    }
    queuedBytes -= sizeBytes;
    inFlightBytes += sizeBytes;
    inFlightEntries.add(new InFlightEntry(lastSequence, nowNanos, sizeBytes));
    pacer.recordProposal(nowNanos);
    log.propose(term, entry.build());
  }

  /** Records that the oldest entry in flight is committed, and returns when it was proposed. */
  long acknowledgeEntry(long nowNanos) {
    InFlightEntry entry = inFlightEntries.remove();
    inFlightBytes -= entry.sizeBytes();
    pacer.recordCommitLatency(nowNanos - entry.proposedAtNanos(), nowNanos);
    return entry.proposedAtNanos();
  }

  boolean isNextEntry(long sequence) {
    InFlightEntry entry = inFlightEntries.peek();
    return entry != null && entry.sequence() == sequence;
  }

  void completeCommand(CommandResult result) {
    inFlight.remove().callback().accept(result);
  }

  void abortCommands() {
    CommandResult unknown =
        CommandResults.buildRejection(
            RESULT_CODE_COMMIT_UNKNOWN, "The leadership of term=%d ended before the commit.", term);
    while (!inFlight.isEmpty()) {
      completeCommand(unknown);
    }
    while (!queued.isEmpty()) {
      queued.remove().callback().accept(ShardLeader.NOT_LEADER);
    }
  }
}
