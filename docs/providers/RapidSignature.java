import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import dev.baton.gateway.spi.OutboundRequest;
import dev.baton.gateway.spi.RequestAuthenticator;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** An example plug-in that signs requests for Expedia Rapid. */
public final class RapidSignature implements RequestAuthenticator {
  private final String apiKey;
  private final String sharedSecret;
  private final String defaultCustomerIp;

  public RapidSignature(Map<String, String> settings) {
    apiKey = getSetting(settings, "api_key");
    sharedSecret = getSetting(settings, "shared_secret");
    defaultCustomerIp = getSetting(settings, "default_customer_ip");
  }

  @Override
  public CompletableFuture<OutboundRequest> authenticateRequest(OutboundRequest request) {
    long timestamp = Instant.now().getEpochSecond();
    var signature = Hashing.sha512().hashString(apiKey + sharedSecret + timestamp, UTF_8);
    String authorization =
        "EAN APIKey=%s,Signature=%s,timestamp=%d".formatted(apiKey, signature, timestamp);
    // Rapid requires Customer-Ip, and a status query has no task to supply it.
    String customerIp = request.headers().getOrDefault("customer-ip", defaultCustomerIp);
    return CompletableFuture.completedFuture(
        request.withHeader("Authorization", authorization).withHeader("Customer-Ip", customerIp));
  }

  private static String getSetting(Map<String, String> settings, String name) {
    return requireNonNull(settings.get(name), "plugin.settings." + name + " is required");
  }
}
