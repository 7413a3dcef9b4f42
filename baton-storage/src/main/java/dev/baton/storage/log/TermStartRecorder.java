package dev.baton.storage.log;

import static java.util.Objects.requireNonNull;

import dev.baton.core.rejoin.LogPosition;
import dev.baton.storage.format.TermStart;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves the {@link TermStart} of each term that has a committed data entry. */
public final class TermStartRecorder {
  private static final Logger logger = LoggerFactory.getLogger(TermStartRecorder.class);

  private final ShardLog log;
  private final Executor blockingExecutor;
  private final AtomicBoolean saving = new AtomicBoolean();

  public TermStartRecorder(ShardLog log, Executor blockingExecutor) {
    this.log = log;
    this.blockingExecutor = blockingExecutor;
  }

  /** Starts to save the next committed term start, if there is one. Called by one thread. */
  public void recordNextTerm(long appliedIndex) {
    if (saving.get()) {
      return;
    }
    synchronized (log) {
      long committedIndex = Math.min(appliedIndex, log.getLastIndex());
      LogPosition earliest = log.getEarliestPosition();
      List<TermStart> starts = log.getRecoveryStatus().getTermStartsList();
      long coveredTerm =
          Math.max(earliest.term(), starts.isEmpty() ? 0 : starts.getLast().getTerm());
      // An entry of an earlier term may be one that the applied entry has yet to replace on disk.
      if (coveredTerm >= log.getTerm() || log.getEntryTerm(committedIndex) != log.getTerm()) {
        return;
      }
      LogPosition previousTermEnd = earliest;
      long lastTerm = earliest.term();
      for (long index = earliest.index() + 1; index <= committedIndex; index++) {
        EntryLocation location = requireNonNull(log.findEntry(index));
        if (location.term() != lastTerm) {
          previousTermEnd = new LogPosition(lastTerm, index - 1);
          lastTerm = location.term();
        }
        if (location.term() > coveredTerm && location.type() == RecordType.DATA) {
          startSave(previousTermEnd, index, location);
          return;
        }
      }
    }
  }

  private void startSave(LogPosition previous, long dataIndex, EntryLocation dataLocation) {
    saving.set(true);
    blockingExecutor.execute(
        () -> {
          try {
            var checksum = new CRC32C();
            checksum.update(log.readPayload(dataIndex, dataLocation));
            log.addTermStart(
                TermStart.newBuilder()
                    .setTerm(dataLocation.term())
                    .setIndex(previous.index() + 1)
                    .setPreviousTerm(previous.term())
                    .setChecksum((int) checksum.getValue())
                    .build());
          } catch (IOException e) {
            // The next call repeats the attempt, and the replica reports a failing disk.
            logger.debug("Cannot save the start of a term of shard={}", log.getShard(), e);
          } finally {
            saving.set(false);
          }
        });
  }
}
