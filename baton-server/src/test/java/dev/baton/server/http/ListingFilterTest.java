package dev.baton.server.http;

import static dev.baton.server.http.ApiFixture.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.exchange.HttpLimits;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A mistyped or empty value must not select everything or nothing. */
class ListingFilterTest {
  @AutoClose private ApiFixture api;

  @BeforeEach
  void startApi(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, Mode.INSECURE, HttpLimits.DEFAULT);
  }

  @Test
  void refusesAProviderThatIsNotConfiguredAndHasNoEffect() throws Exception {
    assertThat(api.getJson("/v1/effects?provider=card").path("effects")).isEmpty();
    assertProblem(
        api.sendRequest("GET", "/v1/effects?provider=crad", ""), 404, "PROVIDER_NOT_FOUND", "crad");
  }

  @Test
  void listsTheEffectsOfARemovedProvider() throws Exception {
    api.cluster.effects = Samples.createEffects("trip", 1);

    assertThat(api.getJson("/v1/effects?provider=removed").path("effects")).hasSize(1);
  }

  @Test
  void refusesAnEmptyLabel() throws Exception {
    assertProblem(
        api.sendRequest("GET", "/v1/tasks?label=", ""), 400, "INVALID_REQUEST", "KEY=VALUE");
  }

  @Test
  void refusesAnEmptyId() throws Exception {
    assertProblem(api.sendRequest("GET", "/v1/tasks/", ""), 404, "NOT_FOUND", "/v1/tasks/");
    assertProblem(
        api.sendRequest("PUT", "/v1/tasks/trip/signals/paid/", "1"), 404, "NOT_FOUND", "paid/");
  }
}
