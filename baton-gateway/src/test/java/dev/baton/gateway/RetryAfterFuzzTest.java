package dev.baton.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.gateway.spi.ProviderReply;
import dev.baton.testsupport.Mutants;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class RetryAfterFuzzTest {
  @Provide
  Arbitrary<String> generateMutants() {
    return Mutants.mutateText(
        List.of("120", "Fri, 31 Dec 2999 23:59:59 GMT"),
        "-1",
        String.valueOf(Long.MAX_VALUE),
        "9".repeat(70),
        ";");
  }

  @Property(seed = "1", tries = 3000)
  void anyValueGivesADelayOfAtMostAnHour(@ForAll("generateMutants") String value) {
    var reply = new ProviderReply(200, Map.of("retry-after", value), ByteString.EMPTY, false);

    assertThat(AttemptResults.getRetryAfter(reply)).isBetween(Duration.ZERO, Duration.ofHours(1));
  }
}
