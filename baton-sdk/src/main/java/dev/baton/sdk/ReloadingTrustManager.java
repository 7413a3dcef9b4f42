package dev.baton.sdk;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import org.slf4j.LoggerFactory;

/** Reads the trusted certificates for each full handshake, so that an authority can be replaced. */
final class ReloadingTrustManager extends X509ExtendedTrustManager {

  private final Supplier<TrustManagerFactory> loader;
  private volatile TrustManagerFactory latest;

  ReloadingTrustManager(Supplier<TrustManagerFactory> loader) {
    this.loader = loader;
    latest = loader.get();
  }

  TrustManagerFactory getLatestFactory() {
    return latest;
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    loadDelegate().checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    loadDelegate().checkServerTrusted(chain, authType, socket);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    loadDelegate().checkServerTrusted(chain, authType, engine);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    loadDelegate().checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    loadDelegate().checkClientTrusted(chain, authType, socket);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    loadDelegate().checkClientTrusted(chain, authType, engine);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return loadDelegate().getAcceptedIssuers();
  }

  private X509ExtendedTrustManager loadDelegate() {
    try {
      latest = loader.get();
    } catch (IllegalArgumentException e) {
      // A static logger would make every CLI command configure logging.
      LoggerFactory.getLogger(ReloadingTrustManager.class)
          .warn("Keeping the previously trusted certificates: {}", e.getMessage());
    }
    return (X509ExtendedTrustManager) latest.getTrustManagers()[0];
  }
}
