package dev.baton.replica.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.Endpoint;
import dev.baton.storage.format.VoterConfiguration;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;

/** Converts between node names and the library's addresses, whose host part carries the name. */
final class PeerIds {
  private static final int UNUSED_PORT = 1;

  private PeerIds() {}

  static PeerId toPeerId(String nodeName) {
    return new PeerId(URLEncoder.encode(nodeName, UTF_8), UNUSED_PORT);
  }

  static List<PeerId> toPeerIds(List<String> nodeNames) {
    return nodeNames.stream().map(PeerIds::toPeerId).toList();
  }

  static VoterConfiguration toVoterConfiguration(List<PeerId> peers, List<PeerId> oldPeers) {
    var voters = VoterConfiguration.newBuilder();
    peers.forEach(peer -> voters.addVoterNames(toNodeName(peer.getEndpoint())));
    oldPeers.forEach(peer -> voters.addOldVoterNames(toNodeName(peer.getEndpoint())));
    return voters.build();
  }

  static String toNodeName(Endpoint endpoint) {
    return URLDecoder.decode(endpoint.getIp(), UTF_8);
  }
}
