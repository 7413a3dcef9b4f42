package dev.baton.harness.provider;

import com.google.common.base.Enums;
import dev.baton.harness.check.Times;
import dev.baton.harness.record.Event;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpServerRequest;
import java.time.Instant;
import java.util.List;

/** Serves the requests of {@link ProviderControl}. */
record ControlEndpoint(List<SimulatedProvider> providers, long epochOffsetNanos)
    implements Handler<HttpServerRequest> {
  ControlEndpoint(List<SimulatedProvider> providers) {
    this(providers, Times.toEpochNanos(Instant.now()) - System.nanoTime());
  }

  @Override
  public void handle(HttpServerRequest request) {
    String name = request.getParam("provider", "");
    String key = request.getParam("key");
    var condition = Enums.getIfPresent(ProviderCondition.class, request.getParam("condition", ""));
    SimulatedProvider provider =
        providers.stream()
            .filter(candidate -> candidate.getSettings().name().equals(name))
            .findFirst()
            .orElse(null);
    if (request.path().equals(ProviderControl.READY_PATH)) {
      request.response().end();
    } else if (request.path().equals(ProviderControl.CLOCK_PATH)) {
      request.response().end(Long.toString(System.nanoTime() + epochOffsetNanos));
    } else if (provider == null) {
      JsonReplies.sendError(request.response(), 400, "Unknown provider=" + name);
    } else if (request.path().equals(ProviderControl.CONDITION_PATH) && condition.isPresent()) {
      provider.setCondition(condition.get());
      request.response().end();
    } else if (request.path().equals(ProviderControl.INQUIRY_PATH) && key != null) {
      var state = provider.handleInquiry(Event.hashKey(key), System.nanoTime());
      JsonReplies.sendKeyState(request.response(), provider, state);
    } else {
      JsonReplies.sendError(request.response(), 400, "Unknown control request: " + request.uri());
    }
  }
}
