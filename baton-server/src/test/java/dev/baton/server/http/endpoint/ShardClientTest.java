package dev.baton.server.http.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import dev.baton.protocol.ResultCode;
import dev.baton.server.http.exchange.HttpLimits;
import dev.baton.server.routing.ShardRouter;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardClientTest implements ShardRouter {
  private static final int HISTORY_BYTES = 10 << 20;

  private final List<Consumer<QueryResult>> callbacks = new ArrayList<>();

  @Test
  void boundsTheResultsThatWaitForABusyEventLoop() {
    var result = QueryResult.newBuilder().setCode(ResultCode.RESULT_CODE_OK);
    result
        .getTaskBuilder()
        .addEventsBuilder()
        .getStartedBuilder()
        .setInput(ByteString.copyFrom(new byte[HISTORY_BYTES]));
    var client = new ShardClient(this, 1);
    Vertx vertx = Vertx.vertx();
    try {
      Promise<Long> deliveredCount = Promise.promise();
      vertx.runOnContext(
          _ -> {
            var reads =
                Stream.generate(() -> client.submitQuery(0, Query.newBuilder()))
                    .limit(200)
                    .toList();
            CompletableFuture.runAsync(
                    () -> callbacks.forEach(callback -> callback.accept(result.build())),
                    Thread::startVirtualThread)
                .join();
            Future.join(reads)
                .onComplete(
                    _ -> deliveredCount.complete(reads.stream().filter(Future::succeeded).count()));
          });

      assertThat(deliveredCount.future().await())
          .isBetween(1L, HttpLimits.DEFAULT.maxBufferedBytes() / HISTORY_BYTES);
    } finally {
      vertx.close().await();
    }
  }

  @Override
  public void submitQuery(int shard, Query query, Consumer<QueryResult> callback) {
    callbacks.add(callback);
  }

  @Override
  public void submitCommand(int shard, Command command, Consumer<CommandResult> callback) {
    throw new UnsupportedOperationException();
  }
}
