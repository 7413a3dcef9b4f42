package dev.baton.server.http.exchange;

import com.google.common.primitives.Longs;
import dev.baton.core.admission.AdmissionController;
import dev.baton.core.admission.WorkClass;
import dev.baton.protocol.TaskHash;
import dev.baton.server.cluster.ClusterMonitor;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import org.jspecify.annotations.Nullable;

/** Asks the {@link AdmissionController} about a request, from its head alone. */
public record RequestAdmission(
    AdmissionController controller, ClusterMonitor monitor, int shardCount) {
  /** Returns the shard of a start or a signal, and 0 for other requests. */
  int findShard(WorkClass workClass, RoutingContext context) {
    return isTaskInput(workClass)
        ? TaskHash.getShard(TaskHash.computeSlot(context.pathParam("id")), shardCount)
        : 0;
  }

  @Nullable ApiException findRefusal(
      WorkClass workClass, HttpServerRequest request, int shard, long bodyBacklogMillis) {
    if (workClass != WorkClass.CONTROL && monitor.isSaturatedByCatchUp()) {
      // Unlike OVERLOADED, this code makes a client prefer another server.
      return new ApiException(
          ErrorCode.NO_QUORUM, "This server needs its CPU to catch up. Use another region.");
    }
    long nowNanos = System.nanoTime();
    String refusal =
        isTaskInput(workClass) ? controller.findBodyRefusal(getBodyBytes(request), nowNanos) : null;
    if (refusal == null) {
      refusal = controller.findRefusal(workClass, shard, bodyBacklogMillis, nowNanos);
    }
    return refusal == null ? null : new ApiException(ErrorCode.OVERLOADED, refusal);
  }

  private static boolean isTaskInput(WorkClass workClass) {
    return workClass == WorkClass.START || workClass == WorkClass.SIGNAL;
  }

  /** Returns 0 for a size that is not declared, or that will get 413. */
  private static long getBodyBytes(HttpServerRequest request) {
    String header = request.getHeader(HttpHeaders.CONTENT_LENGTH);
    Long bodyBytes = header == null ? null : Longs.tryParse(header);
    return bodyBytes == null || bodyBytes > BodyReader.MAX_BODY_BYTES ? 0 : bodyBytes;
  }

  void recordResult(WorkClass workClass, int shard, @Nullable Throwable failure) {
    String refusal =
        failure instanceof ApiException problem && problem.getCode() == ErrorCode.OVERLOADED
            ? problem.getMessage()
            : null;
    controller.recordResult(workClass, shard, refusal, System.nanoTime());
  }
}
