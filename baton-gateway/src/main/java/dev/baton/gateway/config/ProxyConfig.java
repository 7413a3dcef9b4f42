package dev.baton.gateway.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/** An HTTP proxy, through which every connection is tunneled with CONNECT. */
public record ProxyConfig(URI url, @Nullable String username, @Nullable String password) {
  public ProxyConfig {
    ConfigChecks.checkHttpUrl("proxy.url", url);
    checkArgument(
        url.getScheme().equals("http")
            && url.getPort() > 0
            && url.getRawQuery() == null
            && url.getRawPath().length() <= 1,
        "proxy.url=%s must be http://HOST:PORT",
        url);
    checkArgument(
        (username == null) == (password == null),
        "proxy.username and proxy.password must be set together");
    checkArgument(
        username == null || !username.contains(":"), "proxy.username must not contain a colon");
  }

  /** Omits the credentials. */
  @Override
  public String toString() {
    return "ProxyConfig[url=%s]".formatted(url);
  }
}
