package dev.baton.server.security;

import com.google.common.net.HostAndPort;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.NodeConfig;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The files of a secure cluster. Tests bind other ports than those in its configuration. */
public final class TestCredentials {
  private TestCredentials() {}

  public static ClusterConfig initializeCluster(Path directory) throws Exception {
    URI providerUrl = URI.create("http://127.0.0.1:7400");
    return ClusterInitializer.initializeCluster(
        directory,
        "zimlo",
        List.of(createNode("a", 7100), createNode("b", 7200), createNode("c", 7300)),
        Map.of("card", providerUrl, "hotel", providerUrl));
  }

  /** Trusts only the cluster in {@code directory}, and has no client certificate. */
  public static SSLContext createClientContext(Path directory) throws Exception {
    var store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setCertificateEntry(
        "ca", PemFiles.readCertificates(directory.resolve("tls/ca.crt")).getFirst());
    var trustManagers = TrustManagerFactory.getInstance("PKIX");
    trustManagers.init(store);
    var context = SSLContext.getInstance("TLS");
    context.init(null, trustManagers.getTrustManagers(), null);
    return context;
  }

  private static NodeConfig createNode(String region, int port) {
    return new NodeConfig(region + "1", region, HostAndPort.fromParts("127.0.0.1", port));
  }
}
