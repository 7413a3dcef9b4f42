package dev.baton.server.http.endpoint;

import dev.baton.server.cluster.ClusterMonitor;
import dev.baton.server.http.document.ClusterDocuments;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.http.exchange.ErrorCode;
import io.vertx.core.Future;

/** The requests that this server answers from its own view, also without a quorum. */
public final class ClusterEndpoints {
  private final String clusterName;
  private final ClusterMonitor monitor;

  public ClusterEndpoints(String clusterName, ClusterMonitor monitor) {
    this.clusterName = clusterName;
    this.monitor = monitor;
  }

  public Future<ApiResponse> getCluster() {
    return Future.succeededFuture(
        ApiResponse.createJson(
            200, json -> ClusterDocuments.writeCluster(json, clusterName, monitor.getStatus())));
  }

  public ApiResponse.Complete getHealth() {
    return ApiResponse.createJson(200, json -> json.writeStringField("status", "ok"));
  }

  public ApiResponse.Complete getReadiness() {
    String reason = monitor.findNotReadyReason();
    if (reason != null) {
      throw new ApiException(ErrorCode.NOT_READY, reason);
    }
    return getHealth();
  }
}
