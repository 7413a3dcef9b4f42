package dev.baton.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StoreResourcesTest {
  @Test
  void keepsEveryTableFileOpen() {
    try (var resources = new StoreResources()) {
      assertThat(resources.databaseOptions.maxOpenFiles()).isEqualTo(-1);
    }
  }
}
