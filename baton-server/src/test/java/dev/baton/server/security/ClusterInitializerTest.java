package dev.baton.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.config.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterInitializerTest {
  @ParameterizedTest
  @CsvSource({"3, 24", "6, 24", "12, 48"})
  void selectsShardCountForNumberOfServers(
      int serverCount, int expectedCount, @TempDir Path directory) throws Exception {
    List<NodeConfig> nodes =
        IntStream.range(0, serverCount)
            .mapToObj(
                index ->
                    new NodeConfig(
                        "server" + index,
                        "region" + index % 3,
                        HostAndPort.fromParts("192.0.2." + (index + 1), 7100)))
            .toList();

    ClusterConfig config = ClusterInitializer.initializeCluster(directory, "test", nodes, Map.of());

    assertThat(config.shardCount()).isEqualTo(expectedCount);
  }
}
