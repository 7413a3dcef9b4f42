package dev.baton.server.http.endpoint;

import dev.baton.core.apply.LateReports;
import dev.baton.protocol.EffectConflicted;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.JsonBody;
import dev.baton.server.http.exchange.RequestMemory;
import io.vertx.core.Future;
import java.util.List;

/** Selects the conflict that an acknowledgement may remove. */
final class ExpectedConflicts {
  private static final List<String> REASONS =
      List.of(
          LateReports.SUCCESS, LateReports.ACCEPTANCE, LateReports.DECLINE, LateReports.DUPLICATE);

  private ExpectedConflicts() {}

  static String parseConflict(JsonBody body) {
    String conflict = body.getOptionalText("conflict");
    if (!REASONS.contains(conflict)) {
      throw ApiRequest.rejectChoice("conflict", conflict, REASONS);
    }
    return conflict;
  }

  /**
   * Yields the default for a request that names no conflict: the listed one, unless that is a
   * success which may have replaced the acceptance that the operator has read. The history is read
   * after {@code effect}, so it has the report of the listed conflict.
   */
  static Future<String> findDefaultConflict(
      ShardClient shards, RequestMemory memory, EffectSummary effect) {
    String listedConflict = effect.getListedConflict();
    if (!listedConflict.equals(LateReports.SUCCESS)
        || effect.getSavedOutcome() != Outcome.OUTCOME_NOT_APPLIED
        || EffectEndpoints.isExpiredConflict(effect)) {
      return Future.succeededFuture(listedConflict);
    }
    return HistoryPager.readStepEvents(
            shards, memory, effect.getStep(), /* includePayloads= */ false)
        .map(task -> mayFollowAcceptance(task) ? LateReports.ACCEPTANCE : listedConflict);
  }

  /** An event has no reason, but only a gateway reports an acceptance, and without attribution. */
  private static boolean mayFollowAcceptance(TaskSnapshot task) {
    List<EffectConflicted> reports =
        task.getEventsList().stream()
            .filter(HistoryEvent::hasEffectConflicted)
            .map(HistoryEvent::getEffectConflicted)
            .filter(report -> !report.getAcknowledged())
            .toList();
    return reports.size() > 1 && !reports.getFirst().hasAttribution();
  }
}
