package dev.baton.benchmarks.datapath;

import com.google.protobuf.ByteString;
import dev.baton.harness.workload.PayloadTemplate;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;

/** Creates random JSON documents, and counts their bytes. */
final class Payloads {
  private final Map<Integer, PayloadTemplate> templatesBySize = new HashMap<>();
  private final Random random;
  private long totalBytes;

  Payloads(Random random) {
    this.random = random;
  }

  ByteString createPayload(int maxBytes) {
    byte[] payload =
        templatesBySize
            .computeIfAbsent(maxBytes, PayloadTemplate::new)
            .createPayload(random.nextLong());
    totalBytes += payload.length;
    return ByteString.copyFrom(payload);
  }

  long getTotalBytes() {
    return totalBytes;
  }
}
