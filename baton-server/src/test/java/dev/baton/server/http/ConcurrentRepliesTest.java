package dev.baton.server.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.exchange.HttpLimits;
import dev.baton.server.routing.ShardRouter;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConcurrentRepliesTest {
  private static final int REQUEST_COUNT = 20;

  /** Two replies of the second size fill the write buffer. The third is rendered off the loop. */
  @ParameterizedTest
  @ValueSource(ints = {10, 50_000, 300_000})
  void completesEveryReplyOfBurst(int bodyLength, @TempDir Path directory) throws Exception {
    try (var api = new ApiFixture(directory, Mode.SECURE, HttpLimits.DEFAULT, BurstRouter::new)) {
      String body = "x".repeat(bodyLength);
      api.cluster.task = Samples.createTask("trip", ByteString.copyFromUtf8(body));
      // The following requests share the connection that this one opens.
      assertThat(api.sendRequest("GET", "/healthz", "").version())
          .isEqualTo(HttpClient.Version.HTTP_2);
      HttpRequest request =
          HttpRequest.newBuilder(api.resolvePath("/v1/tasks/trip"))
              .header("Authorization", "Bearer " + api.readToken("client"))
              .build();

      var responses =
          Stream.generate(() -> api.client.sendAsync(request, HttpResponse.BodyHandlers.ofString()))
              .limit(REQUEST_COUNT)
              .toList();

      for (var response : responses) {
        assertThat(response.get(20, SECONDS).body()).contains(body).endsWith("}");
      }
    }
  }

  /** Answers all queries at once, from another thread, when the last one has arrived. */
  private static final class BurstRouter implements ShardRouter {
    private final ShardRouter delegate;
    private final List<Runnable> pendingQueries = new ArrayList<>();

    BurstRouter(ShardRouter delegate) {
      this.delegate = delegate;
    }

    @Override
    public void submitCommand(int shard, Command command, Consumer<CommandResult> callback) {
      delegate.submitCommand(shard, command, callback);
    }

    @Override
    public synchronized void submitQuery(int shard, Query query, Consumer<QueryResult> callback) {
      pendingQueries.add(() -> delegate.submitQuery(shard, query, callback));
      if (pendingQueries.size() == REQUEST_COUNT) {
        Thread.ofVirtual().start(() -> pendingQueries.forEach(Runnable::run));
      }
    }
  }
}
