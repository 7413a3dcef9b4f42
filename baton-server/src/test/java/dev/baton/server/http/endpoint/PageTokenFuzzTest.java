package dev.baton.server.http.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.testsupport.Mutants;
import java.util.List;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

class PageTokenFuzzTest {
  private static final int SHARD_COUNT = 3;
  private static final ByteString FILTER = ByteString.copyFromUtf8("filter");
  private static final String TOKEN = createPosition(1, "cursor".getBytes(UTF_8)).encodeToken();

  @Provide
  Arbitrary<String> generateMutants() {
    return Mutants.mutateText(List.of(TOKEN), ".", "-1", "+2", "99999999999", "=", "٢")
        .filter(token -> !token.isEmpty() && !token.equals(TOKEN));
  }

  @Property(seed = "1", tries = 5000)
  void refusesChangedToken(@ForAll("generateMutants") String token) {
    assertThatThrownBy(() -> new ListingPosition(SHARD_COUNT, FILTER, token))
        .isInstanceOf(ApiException.class)
        .hasMessageStartingWith("page_token");
  }

  @Property(seed = "1")
  void restoresAnyCursor(
      @ForAll @IntRange(max = SHARD_COUNT - 1) int shard, @ForAll byte[] cursor) {
    ListingPosition position = createPosition(shard, cursor);

    assertThat(new ListingPosition(SHARD_COUNT, FILTER, position.encodeToken()).openShards())
        .isEqualTo(position.openShards());
  }

  private static ListingPosition createPosition(int shard, byte[] cursor) {
    var position = new ListingPosition(SHARD_COUNT, FILTER, "");
    position.openShards();
    position.advanceShard(shard, ByteString.copyFrom(cursor));
    return position;
  }
}
