package dev.baton.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.core.port.ProviderCall;
import dev.baton.core.port.SendPermit;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.gateway.config.ProviderConfig;
import dev.baton.gateway.limit.RateCoordinatorClient;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.RateShareGrant;
import dev.baton.protocol.RateShareRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A gateway with one provider, which by default coordinates its own rate limits. */
final class GatewayFixture implements AutoCloseable {
  static final String PROVIDER = "card";
  static final String KEY = "k7f3k7f3k7f3k7f3k7f3";
  static final int THREAD_COUNT = 2;
  static final SendPermit VALID_PERMIT = () -> SendPermit.Decision.SEND;

  private static final long MAX_REPLY_BYTES = 256 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final ObjectMapper YAML =
      YAMLMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .addModule(new SimpleModule().addDeserializer(Duration.class, new DurationDeserializer()))
          .build();

  final HttpEffectGateway gateway;

  private final AtomicInteger taskCount = new AtomicInteger();

  GatewayFixture() {
    this(MAX_REPLY_BYTES);
  }

  GatewayFixture(long maxReplyBytes) {
    gateway =
        new HttpEffectGateway(
            Map.of(), (_, request) -> handleRateRequest(request), maxReplyBytes, THREAD_COUNT);
    IntStream.range(0, RateCoordinatorClient.COORDINATOR_COUNT)
        .forEach(gateway::startRateCoordination);
  }

  private GatewayFixture(RateCoordinatorClient coordinatorClient) {
    gateway = new HttpEffectGateway(Map.of(), coordinatorClient, MAX_REPLY_BYTES, THREAD_COUNT);
  }

  /**
   * Grants each rate limit in full, without the 2.5 s for which a new coordinator grants nothing.
   * For tests that send status queries but do not test their limits.
   */
  static GatewayFixture createWithStubCoordinator() {
    return new GatewayFixture((_, request) -> grantFullShare(request));
  }

  private static CompletableFuture<ByteString> grantFullShare(ByteString requestBytes) {
    try {
      var request = RateShareRequest.parseFrom(requestBytes);
      return CompletableFuture.completedFuture(
          RateShareGrant.newBuilder()
              .setSequence(request.getSequence())
              .setShare(request.getMaxPerSecond())
              .build()
              .toByteString());
    } catch (InvalidProtocolBufferException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  static ProviderConfig parseConfig(String yaml) {
    try {
      return YAML.readValue(yaml, ProviderConfig.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static ProviderRequest.Builder createPost(String path, String body) {
    return ProviderRequest.newBuilder()
        .setProvider(PROVIDER)
        .setMethod("POST")
        .setPath(path)
        .setBody(ByteString.copyFromUtf8(body));
  }

  static void waitUntil(BooleanSupplier condition) {
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(5))
        .until(condition::getAsBoolean);
  }

  void configureProvider(String baseUrl, String... settings) {
    // The first handshake in a JVM can outlast the default timeout on a busy machine.
    String yaml = "base_url: " + baseUrl + "\nconnect_timeout: 20s\n" + String.join("\n", settings);
    gateway.reloadProviders(Map.of(PROVIDER, parseConfig(yaml)));
  }

  String createTaskId() {
    return "task-" + taskCount.incrementAndGet();
  }

  boolean canReserve() {
    var reservation = gateway.tryReserve(PROVIDER, createTaskId(), 0);
    if (reservation != null) {
      reservation.release();
    }
    return reservation != null;
  }

  /** Starts the call for a new task. */
  CompletableFuture<AttemptResult> startCall(ProviderCall call, SendPermit permit) {
    return startCall(createTaskId(), call, permit);
  }

  /** Waits for a reservation, then starts the call. */
  CompletableFuture<AttemptResult> startCall(String taskId, ProviderCall call, SendPermit permit) {
    var result = new CompletableFuture<AttemptResult>();
    BooleanSupplier attempt =
        () -> {
          var reservation =
              gateway.tryReserve(
                  call.request().getProvider(), taskId, call.request().getSerializedSize());
          if (reservation != null) {
            reservation.sendCall(call, permit, result::complete);
          }
          return reservation != null;
        };
    if (!attempt.getAsBoolean()) {
      waitUntil(attempt);
    }
    return result.orTimeout(TIMEOUT.toSeconds(), SECONDS);
  }

  CompletableFuture<AttemptResult> startCall(String path, SendPermit permit) {
    return startCall(new ProviderCall(createPost(path, "{}").build(), KEY, 1, ""), permit);
  }

  List<CompletableFuture<AttemptResult>> startCalls(int callCount) {
    return IntStream.range(0, callCount)
        .mapToObj(index -> startCall("/" + index, VALID_PERMIT))
        .toList();
  }

  AttemptResult sendCall(ProviderRequest.Builder request) {
    return startCall(new ProviderCall(request.build(), KEY, 1, ""), VALID_PERMIT).join();
  }

  AttemptResult sendCall(String path) {
    return startCall(path, VALID_PERMIT).join();
  }

  StatusQueryResult queryStatus(String effectKey) {
    return queryStatus(effectKey, VALID_PERMIT);
  }

  StatusQueryResult queryStatus(String effectKey, SendPermit permit) {
    var result = new CompletableFuture<StatusQueryResult>();
    waitUntil(
        () ->
            gateway.tryQueryStatus(PROVIDER, createTaskId(), effectKey, permit, result::complete));
    return result.orTimeout(TIMEOUT.toSeconds(), SECONDS).join();
  }

  @Override
  public void close() {
    gateway.close();
  }

  private CompletableFuture<ByteString> handleRateRequest(ByteString request) {
    return gateway.handleRateRequest(request);
  }

  private static final class DurationDeserializer extends JsonDeserializer<Duration> {
    @Override
    public Duration deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return Duration.parse("PT" + parser.getText());
    }
  }
}
