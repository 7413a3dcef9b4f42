package dev.baton.gateway;

import com.google.common.util.concurrent.Uninterruptibles;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.catalina.LifecycleException;
import org.apache.catalina.startup.Tomcat;
import org.apache.coyote.http2.Http2Protocol;
import org.eclipse.jetty.http2.server.HTTP2CServerConnectionFactory;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;

/**
 * Tomcat and Jetty on loopback, with their default settings for HTTP/1.1 and cleartext HTTP/2. They
 * answer 200 after {@link #releaseReplies}.
 */
final class SlowServers {
  private static final String HOST = "127.0.0.1";
  // The logging system holds loggers weakly, and would lose the level.
  private static final Logger TOMCAT_LOGGER = Logger.getLogger("org.apache");

  private final CountDownLatch repliesReleased = new CountDownLatch(1);
  private final Tomcat tomcat = new Tomcat();
  private final Server jetty = new Server();

  /** Returns the server's URL. */
  String startTomcat(Path directory) throws LifecycleException {
    TOMCAT_LOGGER.setLevel(Level.SEVERE);
    tomcat.setBaseDir(directory.toString());
    tomcat.setPort(0);
    tomcat.getConnector().setProperty("address", HOST);
    tomcat.getConnector().addUpgradeProtocol(new Http2Protocol());
    var servlet =
        new HttpServlet() {
          @Override
          protected void service(HttpServletRequest request, HttpServletResponse response) {
            Uninterruptibles.awaitUninterruptibly(repliesReleased);
          }
        };
    Tomcat.addServlet(tomcat.addContext("", null), "provider", servlet).addMapping("/");
    tomcat.start();
    return "http://" + HOST + ":" + tomcat.getConnector().getLocalPort();
  }

  /** Returns the server's URL. */
  String startJetty() throws Exception {
    var http1 = new HttpConnectionFactory();
    var connector =
        new ServerConnector(
            jetty, http1, new HTTP2CServerConnectionFactory(http1.getHttpConfiguration()));
    connector.setHost(HOST);
    jetty.addConnector(connector);
    jetty.setHandler(
        new Handler.Abstract() {
          @Override
          public boolean handle(Request request, Response response, Callback callback) {
            Uninterruptibles.awaitUninterruptibly(repliesReleased);
            callback.succeeded();
            return true;
          }
        });
    jetty.start();
    return "http://" + HOST + ":" + connector.getLocalPort();
  }

  void releaseReplies() {
    repliesReleased.countDown();
  }

  void stopServers() throws Exception {
    releaseReplies();
    jetty.stop();
    tomcat.stop();
    tomcat.destroy();
  }
}
