package dev.baton.server.http.exchange;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.net.InetAddresses;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.Role;
import dev.baton.server.security.Principal;
import dev.baton.server.security.ServerSecurity;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.HostAndPort;
import java.util.Collections;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Decides who may send a request. */
public final class AccessControl {
  private static final String BEARER_PREFIX = "Bearer ";

  private final ServerSecurity security;
  private final boolean isLoopbackCluster;

  public AccessControl(ServerSecurity security, ClusterConfig config) {
    this.security = security;
    this.isLoopbackCluster =
        config.nodes().stream().allMatch(node -> isLoopbackHost(node.address().getHost()));
  }

  /** Returns the sender of {@code request}, or throws unless it has one of {@code roles}. */
  Principal authorizeRequest(HttpServerRequest request, Set<Role> roles) {
    if (!security.isSecure()) {
      checkSameOrigin(request);
    }
    String token = getToken(request);
    Principal principal = security.findPrincipal(token);
    if (principal == null) {
      throw new ApiException(
          ErrorCode.UNAUTHENTICATED,
          token.isEmpty()
              ? "A token is required in the header 'Authorization: Bearer TOKEN'"
              : "The token is not in the cluster's configuration");
    }
    if (Collections.disjoint(principal.roles(), roles)) {
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          "Token '%s' has the role %s, and this request requires one of %s"
              .formatted(
                  principal.name(),
                  Ascii.toLowerCase(principal.roles().toString()),
                  Ascii.toLowerCase(roles.toString())));
    }
    return principal;
  }

  /** Returns a check that fails once the token of {@code request} is revoked or changed. */
  BooleanSupplier createRevocationCheck(HttpServerRequest request, Principal principal) {
    String token = getToken(request);
    return () -> principal.equals(security.findPrincipal(token));
  }

  /** Without tokens, any page in a browser that can reach the server could otherwise drive it. */
  private void checkSameOrigin(HttpServerRequest request) {
    HostAndPort authority = request.authority();
    String origin = request.getHeader(HttpHeaders.ORIGIN);
    if (origin != null && !Ascii.equalsIgnoreCase(origin, "http://" + authority)) {
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          "An insecure cluster refuses requests from pages of origin=" + origin);
    }
    // With DNS rebinding, a foreign page has the same origin, under its own host name.
    if (isLoopbackCluster && authority != null && !isLoopbackHost(authority.host())) {
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          "An insecure loopback cluster refuses requests for host=" + authority.host());
    }
  }

  private static String getToken(HttpServerRequest request) {
    String header = request.getHeader(HttpHeaders.AUTHORIZATION);
    return header != null && header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
        ? header.substring(BEARER_PREFIX.length()).strip()
        : "";
  }

  private static boolean isLoopbackHost(String host) {
    String address = CharMatcher.anyOf("[]").trimFrom(host);
    return Ascii.equalsIgnoreCase(host, "localhost")
        || (InetAddresses.isInetAddress(address)
            && InetAddresses.forString(address).isLoopbackAddress());
  }
}
