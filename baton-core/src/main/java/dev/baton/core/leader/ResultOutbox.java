package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.baton.core.apply.CommandResults;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.GatewayReport;
import dev.baton.protocol.ReportAttempt;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Delivers to the current leader the results of calls that this server sent in an earlier term. Its
 * size is bounded by the gateway's capacity, because a server that does not lead opens no call.
 */
public final class ResultOutbox {
  private static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(10);
  private static final long CONFIRMATION_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final int TARGET_REPORT_BYTES = 1 << 20;
  private static final int MAX_IN_FLIGHT_BYTES = 4 * TARGET_REPORT_BYTES;

  /** Admits 32 reports, which cover a handover and the first report's commit. */
  private static final int MIN_REPORT_WEIGHT_BYTES = MAX_IN_FLIGHT_BYTES / 32;

  private final Deque<ReportAttempt> reports = new ArrayDeque<>();

  /** One occurrence for each open call and each unsaved result. */
  private final Multiset<Long> openTerms = HashMultiset.create();

  private final int shard;
  private final ShardEnvironment environment;

  private long inFlightBytes;

  private long lastReportNanos;

  /** The latest term whose open calls use a slow path to the providers, or 0. */
  private long delayedTerm;

  public ResultOutbox(int shard, ShardEnvironment environment) {
    this.shard = shard;
    this.environment = environment;
    lastReportNanos = environment.monotonicClock().getNanos();
  }

  /** Returns whether no call is open and every result is saved. */
  public boolean isEmpty() {
    return openTerms.isEmpty();
  }

  /** Sends what is due. {@code leaderTerm} is the term in which this replica leads, or 0. */
  public void sendReport(long leaderTerm) {
    long nowNanos = environment.monotonicClock().getNanos();
    // Confirmations continue while slow commits hold up the results. The router's timeout bounds
    // them.
    boolean sendsResults = !reports.isEmpty() && inFlightBytes < MAX_IN_FLIGHT_BYTES;
    boolean isDue =
        sendsResults
            ? nowNanos - lastReportNanos >= REPORT_INTERVAL_NANOS
            : openTerms.size() > openTerms.count(leaderTerm)
                && nowNanos - lastReportNanos >= CONFIRMATION_INTERVAL_NANOS;
    if (!isDue) {
      return;
    }
    lastReportNanos = nowNanos;
    GatewayReport.Builder builder =
        GatewayReport.newBuilder().addAllOpenTerms(openTerms.elementSet());
    if (openTerms.contains(delayedTerm)) {
      builder.setDelayedTerm(delayedTerm);
    }
    int sizeBytes = 0;
    while (sendsResults && !reports.isEmpty() && sizeBytes < TARGET_REPORT_BYTES) {
      ReportAttempt attempt = reports.remove();
      builder.addAttempts(attempt);
      sizeBytes += attempt.getSerializedSize();
    }
    GatewayReport report = builder.build();
    inFlightBytes += getWeightBytes(report);
    environment
        .router()
        .submitCommand(
            shard,
            Command.newBuilder().setGatewayReport(report).build(),
            result -> environment.shardExecutor().execute(() -> completeReport(report, result)));
  }

  /** Asks later leaders to reconcile the open calls of {@code term} without awaiting them. */
  public void setDelayedTerm(long term) {
    delayedTerm = term;
  }

  List<Long> listOpenTerms() {
    return List.copyOf(openTerms.elementSet());
  }

  void openCall(long term) {
    openTerms.add(term);
  }

  /** Ends a call whose result is saved, or else must be delivered to a later leader. */
  void closeCall(ReportAttempt report, boolean isSaved) {
    openTerms.remove(report.getPermitTerm());
    if (isSaved) {
      environment.gateway().releaseResponse(report.getResult().getResponse());
    } else {
      addReport(report);
    }
  }

  void addReport(ReportAttempt report) {
    openTerms.add(report.getPermitTerm());
    reports.add(report);
  }

  private static int getWeightBytes(GatewayReport report) {
    return report.getAttemptsCount() == 0
        ? 0
        : Math.max(report.getSerializedSize(), MIN_REPORT_WEIGHT_BYTES);
  }

  private void completeReport(GatewayReport report, CommandResult result) {
    inFlightBytes -= getWeightBytes(report);
    if (CommandResults.isOk(result)) {
      report.getAttemptsList().forEach(attempt -> closeCall(attempt, /* isSaved= */ true));
    } else {
      reports.addAll(report.getAttemptsList());
    }
  }
}
