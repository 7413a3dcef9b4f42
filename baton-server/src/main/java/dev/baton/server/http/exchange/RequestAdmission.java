package dev.baton.server.http.exchange;

import dev.baton.core.admission.AdmissionController;
import dev.baton.core.admission.WorkClass;
import dev.baton.protocol.TaskHash;
import io.vertx.ext.web.RoutingContext;
import org.jspecify.annotations.Nullable;

/** Asks the {@link AdmissionController} about a request, from its head alone. */
public record RequestAdmission(AdmissionController controller, int shardCount) {
  /** Returns the shard of a start or a signal, and 0 for other requests. */
  int findShard(WorkClass workClass, RoutingContext context) {
    return workClass == WorkClass.START || workClass == WorkClass.SIGNAL
        ? TaskHash.getShard(TaskHash.computeSlot(context.pathParam("id")), shardCount)
        : 0;
  }

  @Nullable ApiException findRefusal(WorkClass workClass, int shard, long bodyBacklogMillis) {
    String refusal = controller.findRefusal(workClass, shard, bodyBacklogMillis, System.nanoTime());
    return refusal == null ? null : new ApiException(ErrorCode.OVERLOADED, refusal);
  }

  void recordResult(WorkClass workClass, int shard, @Nullable Throwable failure) {
    String refusal =
        failure instanceof ApiException problem && problem.getCode() == ErrorCode.OVERLOADED
            ? problem.getMessage()
            : null;
    controller.recordResult(workClass, shard, refusal, System.nanoTime());
  }
}
