package dev.baton.server.http.endpoint;

import com.google.protobuf.TextFormat;
import dev.baton.protocol.Command;
import dev.baton.protocol.DecideDataLoss;
import dev.baton.protocol.Query;
import dev.baton.server.cluster.LossAcceptor;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's decisions about writes that may be lost. Each applies only to the shards that wait
 * for one now, so it cannot vouch for a later loss.
 */
public final class DataLossEndpoints {
  private static final Logger logger = LoggerFactory.getLogger(DataLossEndpoints.class);

  private final ShardClient shards;
  private final LossAcceptor lossAcceptor;

  public DataLossEndpoints(ShardClient shards, LossAcceptor lossAcceptor) {
    this.shards = shards;
    this.lossAcceptor = lossAcceptor;
  }

  public Future<ApiResponse> acceptDataLoss(ApiRequest request) {
    Command decision = parseDecision(request, /* isAccepted= */ true);
    return Future.fromCompletionStage(lossAcceptor.acceptDataLoss(), Vertx.currentContext())
        .compose(lostShards -> submitToAllShards(decision, lostShards));
  }

  public Future<ApiResponse> confirmDisks(ApiRequest request) {
    return submitToAllShards(parseDecision(request, /* isAccepted= */ false), List.of());
  }

  private static Command parseDecision(ApiRequest request, boolean isAccepted) {
    String reason = request.parseFields(List.of("reason")).getText("reason");
    var decision =
        DecideDataLoss.newBuilder()
            .setAccepted(isAccepted)
            .setAttribution(request.createAttribution(reason));
    logger.warn(
        "{}: {}",
        isAccepted ? "Data loss accepted" : "Disks confirmed as current",
        TextFormat.shortDebugString(decision.getAttribution()));
    return Command.newBuilder().setDecideDataLoss(decision).build();
  }

  /**
   * Includes {@code lostShards}, in which some replica has accepted the loss. Only an answer shows
   * that no other replica still has to.
   */
  private Future<ApiResponse> submitToAllShards(Command decision, List<Integer> lostShards) {
    List<Future<Boolean>> replies =
        IntStream.range(0, shards.getShardCount())
            .mapToObj(shard -> submitDecision(shard, decision))
            .toList();
    return Future.join(replies)
        .otherwiseEmpty()
        .map(
            _ ->
                ApiResponse.createJson(
                    200,
                    json -> {
                      json.writeScalars(
                          "shards",
                          filterShards(
                              shard ->
                                  lostShards.contains(shard)
                                      || Boolean.TRUE.equals(replies.get(shard).result())));
                      ShardResults.writeCompleteness(
                          json, filterShards(shard -> replies.get(shard).failed()));
                    }));
  }

  /**
   * Yields whether the shard waited. {@code decision} is always submitted, because a new leader may
   * have yet to commit the loss that it suspects.
   */
  private Future<Boolean> submitDecision(int shard, Command decision) {
    return shards
        .submitQuery(shard, Query.newBuilder().setGetSummary(true))
        .compose(
            result ->
                shards
                    .submitCommand(shard, decision)
                    .map(
                        isDuplicate -> result.getSummary().getDataLossSuspected() || !isDuplicate));
  }

  private List<Integer> filterShards(IntPredicate condition) {
    return IntStream.range(0, shards.getShardCount()).filter(condition).boxed().toList();
  }
}
