package dev.baton.server.http.endpoint;

import com.google.common.collect.Lists;
import com.google.protobuf.TextFormat;
import dev.baton.protocol.Command;
import dev.baton.protocol.DecideDataLoss;
import dev.baton.server.cluster.ClusterMonitor;
import dev.baton.server.cluster.ClusterStatus.NodeInfo;
import dev.baton.server.cluster.LossAcceptor;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.http.exchange.ErrorCode;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's decisions about writes that may be lost. Each applies only to the shards that wait
 * for one now, so it cannot vouch for a later loss.
 */
public final class DataLossEndpoints {
  private static final Logger logger = LoggerFactory.getLogger(DataLossEndpoints.class);

  private final ShardClient shards;
  private final ClusterMonitor monitor;
  private final LossAcceptor lossAcceptor;

  public DataLossEndpoints(ShardClient shards, ClusterMonitor monitor, LossAcceptor lossAcceptor) {
    this.shards = shards;
    this.monitor = monitor;
    this.lossAcceptor = lossAcceptor;
  }

  public Future<ApiResponse> acceptDataLoss(ApiRequest request) {
    return submitDecision(request, /* isAccepted= */ true);
  }

  public Future<ApiResponse> confirmDisks(ApiRequest request) {
    return submitDecision(request, /* isAccepted= */ false);
  }

  private Future<ApiResponse> submitDecision(ApiRequest request, boolean isAccepted) {
    String reason = request.parseFields(List.of("reason")).getText("reason");
    var decision =
        DecideDataLoss.newBuilder()
            .setAccepted(isAccepted)
            .setAttribution(request.createAttribution(reason));
    List<NodeInfo> nodes = monitor.getStatus().nodes();
    List<NodeInfo> lostNodes = nodes.stream().filter(node -> !node.lostShards().isEmpty()).toList();
    if (!isAccepted && !lostNodes.isEmpty()) {
      throw new ApiException(
          ErrorCode.DISKS_NOT_CURRENT,
          "The logs of nodes=%s are empty, damaged or restored, so only the loss can be accepted."
              .formatted(Lists.transform(lostNodes, NodeInfo::name)));
    }
    logger.warn(
        "{}: {}",
        isAccepted ? "Data loss accepted" : "Disks confirmed as current",
        TextFormat.shortDebugString(decision.getAttribution()));
    Command command = Command.newBuilder().setDecideDataLoss(decision).build();
    Set<Integer> decidedShards = new TreeSet<>();
    List<Future<?>> replies = new ArrayList<>();
    for (NodeInfo node : nodes) {
      decidedShards.addAll(node.unconfirmedShards());
      node.unconfirmedShards().forEach(shard -> replies.add(shards.submitCommand(shard, command)));
    }
    for (NodeInfo node : lostNodes) {
      decidedShards.addAll(node.lostShards());
      replies.add(
          Future.fromCompletionStage(lossAcceptor.acceptLoss(node.name()), Vertx.currentContext()));
    }
    return Future.join(replies)
        .recover(
            _ ->
                Future.failedFuture(
                    new ApiException(
                        ErrorCode.COMMIT_UNKNOWN,
                        "Not all of shards=%s confirmed the decision. Repeat the request."
                            .formatted(decidedShards))))
        .map(ApiResponse.createJson(200, json -> json.writeScalars("shards", decidedShards)));
  }
}
