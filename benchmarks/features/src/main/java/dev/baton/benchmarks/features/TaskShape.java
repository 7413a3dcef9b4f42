package dev.baton.benchmarks.features;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.baton.harness.workload.PayloadTemplate;
import dev.baton.protocol.Limits;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The size of a task: its number of provider calls, and the size of each payload. */
record TaskShape(int callCount, int payloadBytes) {
  static final TaskShape USUAL = new TaskShape(15, 1000);

  /** An upper bound for one step of a plan without its body. */
  private static final int STEP_BYTES = 128;

  private static final Map<Integer, PayloadTemplate> TEMPLATES_BY_SIZE = new ConcurrentHashMap<>();

  static TaskShape parseShape(String text) {
    List<String> numbers = Splitter.on('x').splitToList(text);
    checkArgument(numbers.size() == 2, "shape=%s must be CALLSxBYTES, such as 15x1000", text);
    return new TaskShape(Integer.parseInt(numbers.get(0)), Integer.parseInt(numbers.get(1)));
  }

  /** Returns booking-like JSON with new random values. */
  static String createPayload(int maxBytes) {
    PayloadTemplate template = TEMPLATES_BY_SIZE.computeIfAbsent(maxBytes, PayloadTemplate::new);
    return new String(template.createPayload(ThreadLocalRandom.current().nextLong()), UTF_8);
  }

  static String formatPlan(String... steps) {
    return "{\"steps\":[" + String.join(",", steps) + "]}";
  }

  static String formatSignalWait(String name) {
    return "{\"name\":\"%s\",\"signal\":\"%s\"}".formatted(name, name);
  }

  String getReplyPath() {
    return ProviderServer.REPLY_PATH + payloadBytes;
  }

  String formatParallelCalls() {
    return formatParallelCalls(ProviderServer.REPLYING_PROVIDER, getReplyPath());
  }

  /** Request bodies are smaller than {@code payloadBytes} if the plan would exceed its limit. */
  String formatParallelCalls(String provider, String path) {
    int bodyBytes =
        Math.min(payloadBytes, (Limits.MAX_PAYLOAD_BYTES - STEP_BYTES) / callCount - STEP_BYTES);
    return IntStream.range(0, callCount)
        .mapToObj(
            index ->
                "{\"name\":\"call-%d\",\"effect\":{\"provider\":\"%s\",\"path\":\"%s\",\"body\":%s}}"
                    .formatted(index, provider, path, createPayload(bodyBytes)))
        .collect(Collectors.joining(",", "{\"parallel\":[", "]}"));
  }

  @Override
  public String toString() {
    return callCount + "x" + payloadBytes;
  }
}
