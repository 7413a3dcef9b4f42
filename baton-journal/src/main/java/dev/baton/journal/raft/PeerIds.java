package dev.baton.journal.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.Endpoint;
import java.net.URLDecoder;
import java.net.URLEncoder;

/** Converts between node names and the library's addresses, whose host part carries the name. */
final class PeerIds {
  private static final int UNUSED_PORT = 1;

  private PeerIds() {}

  static PeerId toPeerId(String nodeName) {
    return new PeerId(URLEncoder.encode(nodeName, UTF_8), UNUSED_PORT);
  }

  static String toNodeName(Endpoint endpoint) {
    return URLDecoder.decode(endpoint.getIp(), UTF_8);
  }
}
