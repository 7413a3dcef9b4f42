package dev.baton.cli;

import com.google.protobuf.ByteString;
import dev.baton.protocol.json.JsonCodec;
import java.net.http.HttpClient;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;

/**
 * Initializes the TLS, HTTP and JSON classes on other cores while picocli parses the arguments. No
 * result is used, and nothing is sent. See journal/feature-timings.md.
 */
final class ClientPreloader {
  private ClientPreloader() {}

  static void startPreloading() {
    Thread.ofPlatform().name("preload-curve").daemon().start(ClientPreloader::preloadCurve);
    Thread.ofPlatform().name("preload-tls").daemon().start(ClientPreloader::preloadTls);
    Thread.ofPlatform().name("preload-json").daemon().start(ClientPreloader::preloadJson);
  }

  /** The first ClientHello of a JVM would compute the multiplication table of the P-256 curve. */
  private static void preloadCurve() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      var _ = generator.generateKeyPair();
    } catch (GeneralSecurityException _) {
      // A command that needs TLS reports the same failure itself.
    }
  }

  private static void preloadTls() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[0], null);
      HttpClient.newBuilder().sslContext(context).build().shutdownNow();
      SSLEngine engine = context.createSSLEngine();
      engine.setUseClientMode(true);
      engine.beginHandshake();
    } catch (GeneralSecurityException | SSLException _) {
      // A command that needs TLS reports the same failure itself.
    }
  }

  private static void preloadJson() {
    var _ = JsonCodec.ENVELOPE.readTree(ByteString.copyFromUtf8("{}")).toString();
  }
}
