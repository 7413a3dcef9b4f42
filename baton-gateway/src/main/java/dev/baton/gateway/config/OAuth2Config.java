package dev.baton.gateway.config;

import static java.util.Objects.requireNonNullElse;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/** The OAuth 2.0 client credentials grant (RFC 6749, section 4.4). */
public record OAuth2Config(
    URI tokenUrl,
    String clientId,
    String clientSecret,
    @Nullable String scope,
    ClientAuthentication clientAuthentication) {
  /** Where the token request carries the client's ID and secret. */
  public enum ClientAuthentication {
    BASIC,
    BODY
  }

  public OAuth2Config {
    clientAuthentication = requireNonNullElse(clientAuthentication, ClientAuthentication.BASIC);
    ConfigChecks.checkHttpUrl("oauth2.token_url", tokenUrl);
    ConfigChecks.checkPresent("oauth2.client_id", clientId);
    ConfigChecks.checkPresent("oauth2.client_secret", clientSecret);
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "OAuth2Config[tokenUrl=%s, clientId=%s]".formatted(tokenUrl, clientId);
  }
}
