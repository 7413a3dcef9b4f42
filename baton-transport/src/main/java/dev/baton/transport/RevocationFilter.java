package dev.baton.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Refuses all input from the holder of a certificate whose common name is that of a removed server,
 * on new and established connections, and whichever name the holder claims.
 */
final class RevocationFilter extends ChannelInboundHandlerAdapter {
  private final SslHandler tlsHandler;
  private final MembershipHolder membershipHolder;
  private @Nullable List<String> commonNames;

  RevocationFilter(SslHandler tlsHandler, MembershipHolder membershipHolder) {
    this.tlsHandler = tlsHandler;
    this.membershipHolder = membershipHolder;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message)
      throws InvalidNameException, SSLPeerUnverifiedException {
    try {
      checkCertificate();
    } catch (InvalidNameException | SSLPeerUnverifiedException e) {
      ReferenceCountUtil.release(message);
      throw e;
    }
    context.fireChannelRead(message);
  }

  private void checkCertificate() throws InvalidNameException, SSLPeerUnverifiedException {
    if (commonNames == null) {
      commonNames = listCommonNames(tlsHandler.engine().getSession());
    }
    for (String name : commonNames) {
      if (membershipHolder.getMembership().getRemovedNamesList().contains(name)) {
        throw new SSLPeerUnverifiedException(
            "its certificate belongs to the removed node=%s; see 'baton cluster issue-certificate'"
                .formatted(name));
      }
    }
  }

  /** A subject that this server shares with its peer identifies neither, and so has no names. */
  private static List<String> listCommonNames(SSLSession session)
      throws InvalidNameException, SSLPeerUnverifiedException {
    if (session.getPeerPrincipal().equals(session.getLocalPrincipal())) {
      return List.of();
    }
    return new LdapName(session.getPeerPrincipal().getName())
        .getRdns().stream()
            .filter(attribute -> attribute.getType().equals("CN"))
            .map(attribute -> attribute.getValue().toString())
            .toList();
  }
}
