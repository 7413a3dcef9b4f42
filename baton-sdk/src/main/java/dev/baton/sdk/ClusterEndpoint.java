package dev.baton.sdk;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The immutable addresses and credentials with which a client or worker reaches a cluster. */
public final class ClusterEndpoint {
  /** A lost region sends no TCP reset, so only a timeout detects it. */
  public static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  private final List<URI> serverUrls;
  private final Map<String, String> headers;
  private final @Nullable ReloadingTrustManager trustManagers;

  private ClusterEndpoint(
      List<URI> serverUrls,
      Map<String, String> headers,
      @Nullable ReloadingTrustManager trustManagers) {
    this.serverUrls = serverUrls;
    this.headers = headers;
    this.trustManagers = trustManagers;
  }

  /** Takes HTTP API base URLs, the nearest server first. */
  public static ClusterEndpoint of(String... serverUrls) {
    return of(List.of(serverUrls));
  }

  public static ClusterEndpoint of(Collection<String> serverUrls) {
    checkArgument(!serverUrls.isEmpty(), "At least one server URL is required");
    return new ClusterEndpoint(
        serverUrls.stream().map(ClusterEndpoint::parseServerUrl).distinct().toList(),
        Map.of(),
        null);
  }

  /** Parses a base URL and removes its trailing slashes. */
  public static URI parseServerUrl(String text) {
    URI url = URI.create(CharMatcher.is('/').trimTrailingFrom(text.strip()));
    checkArgument(
        ("http".equals(url.getScheme()) || "https".equals(url.getScheme()))
            && url.getHost() != null,
        "Server URL \"%s\" must have the form http://HOST:PORT or https://HOST:PORT",
        text);
    return url;
  }

  /** Authenticates with a bearer token. */
  public ClusterEndpoint withToken(String token) {
    // Checked here because the HTTP client's own error message would contain the token.
    checkArgument(
        !token.isEmpty() && CharMatcher.inRange('!', '~').matchesAllOf(token),
        "The token must consist of printable ASCII characters without spaces");
    return new ClusterEndpoint(
        serverUrls, Map.of("Authorization", "Bearer " + token), trustManagers);
  }

  /**
   * Trusts the PEM certificates in {@code caFile} instead of the JVM's default ones. New
   * connections read the file again.
   */
  public ClusterEndpoint withCaFile(Path caFile) {
    return new ClusterEndpoint(
        serverUrls, headers, new ReloadingTrustManager(() -> readCaFile(caFile)));
  }

  private static TrustManagerFactory readCaFile(Path caFile) {
    try (InputStream input = Files.newInputStream(caFile)) {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
      }
      checkArgument(trustStore.size() > 0, "CA file %s contains no certificate", caFile);
      var trustManagers =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trustManagers.init(trustStore);
      return trustManagers;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException("Cannot read CA file " + caFile + ": " + e, e);
    }
  }

  public List<URI> getServerUrls() {
    return serverUrls;
  }

  /** Returns the headers that authenticate a request. */
  public Map<String, String> getHeaders() {
    return headers;
  }

  /** Returns the trusted certificates, or null for the JVM's default ones. */
  public @Nullable TrustManagerFactory getTrustManagers() {
    return trustManagers == null ? null : trustManagers.getLatestFactory();
  }

  public HttpClient.Builder createHttpClientBuilder() {
    var builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    return trustManagers == null ? builder : builder.sslContext(createSslContext());
  }

  /** Returns a context that trusts the CA file, or else the JVM's default context. */
  public SSLContext createSslContext() {
    try {
      if (trustManagers == null) {
        return SSLContext.getDefault();
      }
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[] {trustManagers}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot create a TLS context", e);
    }
  }
}
