package dev.baton.server.http.endpoint;

import com.google.protobuf.TextFormat;
import dev.baton.server.cluster.LossAcceptor;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's decisions about writes that may be lost. Each applies only to the shards that wait
 * for one now, so it cannot vouch for a later loss.
 */
public final class DataLossEndpoints {
  private static final Logger logger = LoggerFactory.getLogger(DataLossEndpoints.class);

  private final LossAcceptor lossAcceptor;

  public DataLossEndpoints(LossAcceptor lossAcceptor) {
    this.lossAcceptor = lossAcceptor;
  }

  public Future<ApiResponse> acceptDataLoss(ApiRequest request) {
    String reason = request.parseFields(List.of("reason")).getText("reason");
    logger.warn(
        "Data loss accepted: {}", TextFormat.shortDebugString(request.createAttribution(reason)));
    return Future.fromCompletionStage(lossAcceptor.acceptDataLoss(), Vertx.currentContext())
        .map(shards -> ApiResponse.createJson(200, json -> json.writeScalars("shards", shards)));
  }
}
