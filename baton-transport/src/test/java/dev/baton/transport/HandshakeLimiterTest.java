package dev.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HandshakeLimiterTest {
  @Test
  void closesOldestConnectionWhoseHandshakeIsPending() {
    var limiter = new HandshakeLimiter(2);
    var authenticated = new EmbeddedChannel();
    limiter.registerHandshake(authenticated, authenticated.newPromise().setSuccess());
    List<EmbeddedChannel> pending = Stream.generate(EmbeddedChannel::new).limit(3).toList();

    pending.forEach(channel -> limiter.registerHandshake(channel, channel.newPromise()));

    assertThat(authenticated.isOpen()).isTrue();
    assertThat(pending).extracting(Channel::isOpen).containsExactly(false, true, true);
  }
}
