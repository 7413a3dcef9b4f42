package dev.baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.exchange.HttpLimits;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** What the console shows and keeps while an operator works through an incident. */
class ConsoleIncidentTest {
  private static final String TASK_ID = "trip-17";

  @AutoClose private static Browser browser;
  @AutoClose private ApiFixture api;

  @BeforeEach
  void startApi(@TempDir Path directory) throws Exception {
    startBrowser();
    api = new ApiFixture(directory, Mode.INSECURE, HttpLimits.DEFAULT);
    api.cluster.task = Samples.createTask(TASK_ID, ByteString.copyFromUtf8("{}"));
  }

  /** Not in a BeforeAll method, whose failed assumption Surefire would not count as skipped. */
  private static void startBrowser() {
    if (browser == null) {
      browser = new Browser();
    }
  }

  @Test
  void saysWhetherTasksRun() {
    browser.openPage(api.resolvePath("/"));
    browser.waitForText("Region c is unreachable", "so tasks run");

    api.cluster.isProviderPaused = true;
    browser.waitForText("Provider card is paused, so its calls wait");

    api.cluster.statusSource = ConsoleSamples::createStatusWithoutLeader;
    browser.waitForText("1 of 1 shards have no leader, so their tasks do not run");
    browser.waitForElements(".notice .badge", "stopped");
  }

  @Test
  void blanksTheChartsOfADeadServerAndKeepsItsLinksClickable() throws Exception {
    api.cluster.statusSource = ConsoleSamples::createHealthyStatus;
    browser.openPage(api.resolvePath("/"));
    browser.waitForText("70,000");

    api.close();

    browser.waitForElements(".stale output", "–", "–", "–", "–");
    browser.clickLabel("127.0.0.1:7200");
  }

  @Test
  void marksTheTaskListOfAServerThatHangs() {
    browser.openPage(api.resolvePath("/#tasks"));
    browser.waitForText("Tasks shown: 1");

    api.cluster.dropsQueries = true;

    browser.waitForElements(".stale .badge", "running");
    browser.waitForText("values may be outdated", "Open this page in region b or region c");
  }

  @Test
  void doesNotPromiseToSendAnUnknownCallAfterAPause() {
    api.cluster.isProviderPaused = true;
    browser.openPage(api.resolvePath("/#effect?key=" + Samples.CAPTURE_KEY));
    browser.waitForText("This call may have been sent already");

    api.cluster.task = createTaskWithUnsentCall();

    browser.waitForText("it is sent when the provider is resumed");
  }

  @Test
  void savesAnUnsentCallAsSucceededOnlyAfterAConfirmation() {
    api.cluster.task = createTaskWithUnsentCall();
    browser.openPage(api.resolvePath("/#effect?key=" + Samples.CAPTURE_KEY));
    browser.clickLabel("Resolve");
    browser.typeText("[name=outcome]", "s");
    browser.typeText("dialog [name=reason]", "paid by phone");
    browser.waitForText("Baton shows no attempt for " + Samples.CAPTURE_KEY);
    assertThat(browser.countElements("dialog form:invalid")).isOne();

    browser.typeText("#unsent-confirmation", " ");
    browser.clickLabel("Confirm");

    browser.waitUntil(() -> assertThat(api.cluster.commands).hasSize(1));
  }

  @Test
  void keepsTheSelectionAfterAFailedActionAndThePageAfterAnyAction() {
    api.cluster.effects = Samples.createEffects(TASK_ID, 60);
    api.cluster.commandCode = ResultCode.RESULT_CODE_OUTCOME_CONFLICT;
    browser.openPage(api.resolvePath("/#unresolved"));
    browser.clickLabel("Select all 60");
    browser.clickLabel("Next");

    resolveSelection();
    browser.waitForText("another outcome");
    browser.clickLabel("Close");
    browser.waitForElements("dialog");
    browser.waitForText("51 to 60 of 60");

    api.cluster.commandCode = ResultCode.RESULT_CODE_OK;
    resolveSelection();
    browser.waitForText("Resolve 0 selected", "51 to 60 of 60");
  }

  @Test
  void ignoresSpaceAroundAnExactId() {
    browser.openPage(api.resolvePath("/#tasks"));

    browser.typeText("[name=id]", " " + TASK_ID + " " + Keys.ENTER);

    browser.waitForElements("h1", "Task " + TASK_ID);
    browser.waitForText("Timeline");
  }

  private static void resolveSelection() {
    browser.clickLabel("Resolve 60 selected");
    browser.typeText("[name=outcome]", "d");
    browser.typeText("dialog [name=reason]", "settlement report" + Keys.ENTER);
  }

  private TaskSnapshot createTaskWithUnsentCall() {
    TaskSnapshot.Builder task = api.cluster.task.toBuilder();
    task.getEventsBuilder(4)
        .getEffectProgressedBuilder()
        .setAttempt(0)
        .setReason("provider_paused");
    task.getUnresolvedEffectsBuilder(0).setAttemptCount(0).setReason("provider_paused");
    return task.build();
  }
}
