package dev.baton.server.http.endpoint;

import com.google.common.base.Ascii;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.security.Principal;
import io.vertx.core.Future;

/** Describes the request's own token, so that a user interface offers only what it may do. */
public final class TokenEndpoint {
  private TokenEndpoint() {}

  public static Future<ApiResponse> getToken(ApiRequest request) {
    Principal principal = request.getPrincipal();
    var roleNames =
        principal.roles().stream().sorted().map(role -> Ascii.toLowerCase(role.name())).toList();
    return Future.succeededFuture(
        ApiResponse.createJson(
            200,
            json -> {
              json.writeStringField("name", principal.name());
              json.writeScalars("roles", roleNames);
            }));
  }
}
