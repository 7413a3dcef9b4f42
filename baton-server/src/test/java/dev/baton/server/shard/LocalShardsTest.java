package dev.baton.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LocalShardsTest {
  @ParameterizedTest
  @CsvSource({"8, 256, 2", "8, 1024, 2", "8, 4096, 8", "8, 16384, 9", "1, 16384, 2"})
  void limitsReadThreadsByHeapSize(int shardThreadCount, long heapMebibytes, int expectedCount) {
    assertThat(LocalShards.computeReadThreadCount(shardThreadCount, heapMebibytes << 20))
        .isEqualTo(expectedCount);
  }
}
