package dev.baton.server.http.endpoint;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.protobuf.TextFormat;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.Membership;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.http.exchange.ErrorCode;
import dev.baton.server.http.exchange.JsonBody;
import dev.baton.server.membership.MembershipChanges;
import dev.baton.server.membership.MembershipUnavailableException;
import dev.baton.server.membership.MembershipUpdater;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The requests that change the servers or evacuate a region. Shards move in the background. */
public final class MembershipEndpoints {
  private static final Logger logger = LoggerFactory.getLogger(MembershipEndpoints.class);

  private final MembershipUpdater updater;

  public MembershipEndpoints(MembershipUpdater updater) {
    this.updater = updater;
  }

  public Future<ApiResponse> addNode(ApiRequest request) {
    request.checkQueryNames(List.of("new_region"));
    boolean allowsNewRegion =
        request.getQueryChoice("new_region", List.of("false", "true")).equals("true");
    JsonBody body = request.parseFields(List.of("region", "address", "reason"));
    NodeConfig node = parseNode(request.getPathParameter("name"), body);
    return submitChange(
        "add node",
        request,
        body,
        current -> MembershipChanges.addNode(current, node, allowsNewRegion));
  }

  public Future<ApiResponse> drainNode(ApiRequest request) {
    return submitNamedChange("drain node", request, MembershipChanges::drainNode);
  }

  public Future<ApiResponse> removeNode(ApiRequest request) {
    return submitNamedChange("remove node", request, MembershipChanges::removeNode);
  }

  public Future<ApiResponse> evacuateLeaders(ApiRequest request) {
    return submitNamedChange(
        "evacuate the leaders of region", request, MembershipChanges::evacuateLeaders);
  }

  public Future<ApiResponse> restoreLeaders(ApiRequest request) {
    return submitNamedChange(
        "restore the leaders of region", request, MembershipChanges::restoreLeaders);
  }

  private Future<ApiResponse> submitNamedChange(
      String action, ApiRequest request, BiFunction<Membership, String, Membership> change) {
    String name = request.getPathParameter("name");
    JsonBody body = request.parseFields(List.of("reason"));
    return submitChange(action, request, body, current -> change.apply(current, name));
  }

  private static NodeConfig parseNode(String name, JsonBody body) {
    try {
      return new NodeConfig(
          name, body.getName("region"), HostAndPort.fromString(body.getName("address")));
    } catch (IllegalArgumentException e) {
      throw ApiException.rejectRequest(String.valueOf(e.getMessage()));
    }
  }

  private Future<ApiResponse> submitChange(
      String action, ApiRequest request, JsonBody body, UnaryOperator<Membership> change) {
    String name = request.getPathParameter("name");
    Attribution attribution = request.createAttribution(body.getText("reason"));
    logger.info("Request to {}={}: {}", action, name, TextFormat.shortDebugString(attribution));
    CompletableFuture<Membership> saved =
        updater.updateMembership(
            current ->
                change.apply(current).toBuilder().setLastOperatorChange(attribution).build());
    return Future.fromCompletionStage(saved, Vertx.currentContext())
        .recover(failure -> Future.failedFuture(convertFailure(failure)))
        .map(
            membership ->
                ApiResponse.createJson(
                    202,
                    json -> {
                      json.writeStringField("name", name);
                      json.writeNumberField("membership_version", membership.getVersion());
                    }));
  }

  private static Throwable convertFailure(Throwable failure) {
    return switch (Throwables.getRootCause(failure)) {
      case MembershipUnavailableException e ->
          ShardClient.convertRefusal(e.getCode(), String.valueOf(e.getMessage()));
      case IllegalArgumentException e ->
          new ApiException(ErrorCode.MEMBERSHIP_CONFLICT, String.valueOf(e.getMessage()));
      default -> failure;
    };
  }
}
