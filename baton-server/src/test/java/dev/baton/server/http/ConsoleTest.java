package dev.baton.server.http;

import static dev.baton.protocol.StepKind.STEP_KIND_CHILD;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.PutSchedule;
import dev.baton.protocol.Query;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.ScheduleRecord;
import dev.baton.protocol.ShardSummary;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.protocol.UpdateRules;
import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.exchange.HttpLimits;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;

/** Drives the console in a browser, and saves screenshots in target/screenshots. */
class ConsoleTest {
  private static final String TASK_ID = "<img src=x onerror=alert(1)>/ü?&#";

  @AutoClose private static Browser browser;
  @AutoClose private ApiFixture api;

  @BeforeEach
  void startApi(@TempDir Path directory) throws Exception {
    startBrowser();
    api = new ApiFixture(directory, Mode.INSECURE, HttpLimits.DEFAULT);
    api.cluster.task = Samples.createTask(TASK_ID, ByteString.copyFromUtf8("<b>reserved</b>"));
  }

  /** Not in a BeforeAll method, whose failed assumption Surefire would not count as skipped. */
  private static void startBrowser() {
    if (browser == null) {
      browser = new Browser();
    }
  }

  @Test
  void showsTheFailedRegionAndLiveRates() throws Exception {
    browser.openPage(api.resolvePath("/"));

    browser.waitForText("Region c is unreachable", "<i>worker</i>", "70,000", "2,000");

    browser.saveScreenshot("overview");

    api.cluster.unreachableShards =
        Set.copyOf(IntStream.range(0, FakeCluster.SHARD_COUNT).boxed().toList());
    browser.waitForText("NO_QUORUM", "Region c is unreachable");
  }

  @Test
  void showsMarkupAsTextAndNumbersAsWritten() throws Exception {
    browser.openPage(api.resolvePath("/#tasks"));
    browser.waitForText(TASK_ID, "customer=<b>17</b>");

    browser.clickLabel(TASK_ID);
    browser.waitForText("Task " + TASK_ID, "3 → 7", "gateway_unreachable, attempt 1");
    browser.clickLabel("input");
    browser.clickLabel("result");
    browser.waitForText("\"price\": 19.90", "<b>reserved</b>");
    browser.saveScreenshot("task");
    assertThat(browser.countElements("main img, main b")).isZero();

    browser.clickLabel(Samples.CAPTURE_KEY);
    browser.waitForText("19.90", "9007199254740993", "<img src=x>");
    browser.saveScreenshot("effect");
    assertThat(browser.countElements("main img, main b")).isZero();
  }

  @Test
  void resolvesTheFilteredPartOfALargeBacklog() throws Exception {
    api.cluster.effects = Samples.createEffects(TASK_ID, 30_000);
    browser.openPage(api.resolvePath("/#unresolved"));
    browser.waitForText("1 to 50 of 30,000");
    browser.saveScreenshot("effects");
    browser.clickLabel("Last");
    browser.waitForText("29,951 to 30,000 of 30,000");

    browser.typeText("[name=step_name]", "capture");
    browser.clickLabel("Select all 3,000");
    browser.clickLabel("Resolve 3,000 selected");
    browser.typeText("[name=outcome]", "s");
    browser.typeText("[name=body]", "{\"amount\": 19.90}");
    browser.typeText("dialog [name=reason]", "settlement report");
    browser.saveScreenshot("resolve");
    browser.clickLabel("Confirm");
    browser.waitUntil(() -> assertThat(browser.countElements("dialog")).isZero());

    var captureKeys =
        api.cluster.effects.stream()
            .filter(effect -> effect.getStepName().equals("capture"))
            .map(EffectSummary::getEffectKey);
    assertThat(
            api.cluster.queries.stream()
                .flatMap(query -> query.getFindEffects().getEffectKeysList().stream())
                .sorted()
                .toList())
        .isEqualTo(captureKeys.sorted().toList());
    assertThat(api.cluster.commands).hasSize(3_000);
    ResolveEffect resolution = api.cluster.commands.getLast().getResolveEffect();
    assertThat(resolution.getResult().getOutcome()).isEqualTo(Outcome.OUTCOME_SUCCEEDED);
    assertThat(resolution.getResult().getResponse().getBody().toStringUtf8())
        .isEqualTo("{\"amount\":19.90}");
    assertThat(resolution.getAttribution().getReason()).isEqualTo("settlement report");
  }

  @Test
  void resendsTheSelectedEffectsWithTheirListedAttempts() throws Exception {
    api.cluster.effects = Samples.createEffects(TASK_ID, 600);
    browser.openPage(api.resolvePath("/#unresolved"));
    browser.waitForText("1 to 50 of 600");

    browser.clickLabel("Select all 600");
    browser.clickLabel("Resend 600 selected");
    browser.typeText("dialog [name=reason]", "no record");
    browser.clickLabel("Confirm");
    browser.waitUntil(() -> assertThat(browser.countElements("dialog")).isZero());

    assertThat(api.cluster.commands)
        .hasSize(600)
        .allMatch(
            command ->
                command.getResendEffect().hasAttempt()
                    && !command.getResendEffect().getSenderOff());
  }

  @Test
  void sendsAnUpdateAndShowsItsRejection() throws Exception {

    api.cluster.updateReply = UpdateRules.buildRejection("<b>ticketed</b>");
    openTask(api);
    browser.clickLabel("Update task");
    browser.typeText("dialog [name=update]", "change");
    browser.typeText("dialog [name=value]", "19.90");

    browser.clickLabel("Confirm");

    browser.waitForText("UPDATE_REJECTED: <b>ticketed</b>");
    assertThat(api.cluster.commands.getLast().getSignalTask().getIsUpdate()).isTrue();
    assertThat(api.cluster.commands.getLast().getSignalTask().getValue().toStringUtf8())
        .isEqualTo("19.90");
  }

  @Test
  void listsCreatesAndDeletesSchedules() throws Exception {
    ScheduleRecord.Builder schedule =
        ScheduleRecord.newBuilder().setScheduleId(TASK_ID).setType("report").setStartedCount(1_200);
    schedule.getTimingBuilder().setCron("30 2 * * *").setTimeZone("Europe/Lisbon");
    schedule.getNextDueBuilder().setTimeMillis(1_800_000_000_000L);
    api.cluster.schedules = List.of(schedule.build());
    browser.openPage(api.resolvePath("/#schedules"));
    browser.waitForText(TASK_ID, "30 2 * * * (Europe/Lisbon)", "1,200");
    browser.saveScreenshot("schedules");

    browser.clickLabel("New schedule");
    browser.typeText("dialog [name=id]", "fees");
    browser.typeText("dialog [name=type]", "report");
    browser.typeText("dialog [name=input]", "19.90");
    browser.typeText("dialog [name=interval]", "5m");
    browser.clickLabel("Confirm");
    browser.waitUntil(() -> assertThat(browser.countElements("dialog")).isZero());
    browser.clickLabel("Delete");
    browser.clickLabel("Confirm");
    browser.waitUntil(() -> assertThat(api.cluster.commands).hasSize(2));

    PutSchedule definition = api.cluster.commands.getFirst().getPutSchedule();
    assertThat(definition.getSchedule().getTiming().getInterval()).isEqualTo("5m");
    assertThat(definition.getTask().getInput().toStringUtf8()).isEqualTo("19.90");
    assertThat(api.cluster.commands.getLast().getDeleteSchedule().getScheduleId())
        .isEqualTo(TASK_ID);
  }

  @Test
  void showsAndReleasesHeldTasks() throws Exception {
    api.cluster.summaryFields = ShardSummary.newBuilder().setHeldTaskCount(1).build();
    browser.openPage(api.resolvePath("/#overview"));
    String notice = "Tasks held after a data loss: " + FakeCluster.SHARD_COUNT;
    browser.waitForText(notice);
    browser.waitForText("baton cluster reconcile");

    browser.clickLabel(notice);
    browser.clickLabel("Release all");
    browser.typeText("dialog [name=reason]", "checked");
    browser.clickLabel("Confirm");
    browser.waitUntil(() -> assertThat(browser.countElements("dialog")).isZero());

    assertThat(api.cluster.commands)
        .isNotEmpty()
        .allMatch(command -> command.getReleaseTask().getCondition().getHeld());
  }

  @Test
  void marksValuesAsStaleAndLinksToOtherRegions() throws Exception {
    api.cluster.statusSource = ConsoleSamples::createHealthyStatus;
    browser.openPage(api.resolvePath("/#overview"));
    browser.waitForText("70,000");

    api.cluster.unreachableShards =
        Set.copyOf(IntStream.range(0, FakeCluster.SHARD_COUNT).boxed().toList());
    browser.waitForText("NO_QUORUM", "values may be outdated");
    browser.waitForElements(".stale h2", "Providers");
    api.cluster.unreachableShards = Set.of();
    browser.waitForElements(".stale, .page-notices .notice");

    api.close();
    browser.waitForElements(".stale .card .badge", "healthy", "healthy", "healthy");
    browser.waitForText("This server does not answer", "may be outdated. They were read at");
    browser.waitForElements(".page-notices a", "region b", "region c");
    browser.waitForElements(".page-notices a[href='//127.0.0.1:7200/#overview']", "region b");
    assertThat(browser.getStyle(".stale", "filter")).isEqualTo("grayscale(1)");
    browser.saveScreenshot("overview-stale");
  }

  @Test
  void marksATaskAsStaleBeforeTheRequestTimesOut() throws Exception {
    openTask(api);
    browser.waitForText("Timeline");

    api.cluster.dropsQueries = true;

    browser.waitForText("values may be outdated", "Open this page in region b or region c");
    assertThat(browser.countElements(".notice.failure")).isZero();
    browser.waitForElements(".stale dl .badge", "running");
    browser.saveScreenshot("task-stale");
  }

  @Test
  void showsWhatLimitsTheCluster() throws Exception {
    api.cluster.statusSource = ConsoleSamples::createLoadedStatus;
    browser.openPage(api.resolvePath("/"));

    browser.waitForElements(".card .badge", "degraded", "evacuated", "degraded");
    browser.waitForText(
        "Load: 96% of two regions' CPU",
        "Limited by server c1: its heap is 91% full.",
        "Server a1 is slow and leads at most 2 shards: its <i>disk</i> is slow.",
        "The load needs 96% of two regions' CPU.",
        "The leaders of region b are evacuated.",
        "shard threads: 140 ms");
    browser.waitForElements(".card button", "Restore leaders");
    browser.saveScreenshot("overview-loaded");
  }

  @Test
  void evacuatesTheLeadersOfARegion() {
    api.cluster.statusSource = ConsoleSamples::createHealthyStatus;
    browser.openPage(api.resolvePath("/"));

    browser.clickLabel("Evacuate leaders");
    browser.typeText("dialog [name=reason]", "maintenance" + Keys.ENTER);

    browser.waitUntil(
        () -> assertThat(api.savedMembership.get().getEvacuatedRegion()).isEqualTo("a"));
  }

  @Test
  void showsWhatNeedsAnOperator() throws Exception {
    api.cluster.statusSource = ConsoleSamples::createDegradedStatus;
    api.cluster.summaryFields = ConsoleSamples.createSummaryWithHaltedTasks();
    browser.openPage(api.resolvePath("/"));

    browser.waitForElements(".card .badge", "healthy", "healthy", "degraded");
    browser.waitForText(
        "The node certificate of b1 expires",
        "Server c1 is still copying the histories of 2 shards",
        "70 shards may be restored copies");
    browser.waitForElements(
        ".notice a",
        "Suspended tasks: 1,400",
        "Failed compensations: 140",
        "Conflicted effects of card: 70",
        "Tasks waiting for a worker of type booking v2: 210",
        "Tasks waiting for a worker of type refund: 280");
    browser.saveScreenshot("overview-degraded");

    browser.clickLabel("Tasks waiting for a worker of type booking v2: 210");
    browser.waitForText("Tasks shown");
    browser.saveScreenshot("tasks");
    assertThat(api.cluster.queries)
        .filteredOn(Query::hasListTasks)
        .isNotEmpty()
        .allSatisfy(
            query ->
                assertThat(query.getListTasks().toString())
                    .contains("type: \"booking\"", "type_version: 2"));
  }

  @Test
  void namesTheTaskOfAConflictBeforeItIsAcknowledged() {
    listConflict("late_decline");
    String effectKey = api.cluster.effects.getFirst().getEffectKey();
    browser.openPage(api.resolvePath("/#conflicted"));

    browser.clickLabel("Acknowledge");
    browser.waitForElements("dialog td", "trip", "capture", "card", effectKey);
    confirmAction();

    assertThat(api.cluster.queries)
        .anyMatch(query -> query.getFindEffects().getEffectKeysList().contains(effectKey));
    assertThat(api.cluster.commands.remove().getResolveEffect().getAcknowledgeConflict()).isTrue();
  }

  @Test
  void signalsAWaitingTask() throws Exception {
    api.cluster.task = ConsoleSamples.createWaitingTask(TASK_ID, TASK_STATE_RUNNING);
    api.cluster.commandCode = ResultCode.RESULT_CODE_DUPLICATE;
    openTask(api);

    browser.clickLabel("Signal task");
    browser.typeText("[name=signal_id]", "..");
    browser.typeText("[name=value]", "{\"amount\": 19.90");
    browser.clickLabel("Confirm");
    browser.waitForText("A browser removes \"..\" from a path");
    browser.typeText("[name=signal_id]", Keys.BACK_SPACE.toString().repeat(2) + Keys.ENTER);
    browser.waitForText("INVALID_REQUEST");
    browser.typeText("[name=value]", "}");
    browser.clickLabel("Confirm");
    browser.waitForText("This signal was already saved");
    browser.saveScreenshot("signal");
    api.cluster.commandCode = ResultCode.RESULT_CODE_OK;
    browser.typeText("[name=signal_id]", "second/1" + Keys.ENTER);
    browser.waitForElements("dialog");

    SignalTask signal = api.cluster.commands.getLast().getSignalTask();
    assertThat(signal.getTaskId()).isEqualTo(TASK_ID);
    assertThat(signal.getName()).isEqualTo("manager/approval");
    assertThat(signal.getSignalId()).isEqualTo("second/1");
    assertThat(signal.getValue().toStringUtf8()).isEqualTo("{\"amount\": 19.90}");
  }

  @Test
  void linksATaskToItsParentAndItsChild() {
    TaskSnapshot.Builder task =
        ConsoleSamples.createWaitingTask(TASK_ID, TASK_STATE_RUNNING).toBuilder();
    task.getSummaryBuilder().setParentTaskId("journey-1");
    task.getEventsBuilderList()
        .getLast()
        .getStepScheduledBuilder()
        .getDefinitionBuilder()
        .setKind(STEP_KIND_CHILD)
        .clearSignalName()
        .setTargetTaskId("leg-1");
    api.cluster.task = task.build();

    for (String linkedTaskId : List.of("journey-1", "leg-1")) {
      openTask(api);
      browser.clickLabel(linkedTaskId);
      browser.waitForText("Task " + linkedTaskId);
    }
  }

  @Test
  void previewsEachIrreversibleTaskAction() throws Exception {
    api.cluster.task = ConsoleSamples.createWaitingTask(TASK_ID, TASK_STATE_SUSPENDED);
    openTask(api);

    browser.clickLabel("Cancel task");
    browser.waitForText("only after a retry", "Effects that have succeeded or are open: 2");
    browser.clickLabel("Close");

    browser.clickLabel("Terminate task");
    browser.waitForElements("dialog td:first-child", "reserve", "capture");
    browser.saveScreenshot("terminate");
    browser.clickLabel("Close");

    browser.clickLabel("Reset task");
    browser.typeText("[name=step]", "approve");
    browser.waitForElements("dialog td:first-child", "approve");
    browser.saveScreenshot("reset");
    confirmAction();
    assertThat(api.cluster.commands.remove().getRetryTask().getReset().getFirstStepIndex())
        .isEqualTo(2);

    api.cluster.task = ConsoleSamples.createWaitingTask(TASK_ID, TASK_STATE_FAILED);
    browser.clickLabel("Delete payloads");
    browser.waitForElements("dialog dd", "failed", "plan", "customer=<b>17</b>", "3");
    browser.saveScreenshot("delete-payloads");
    confirmAction();
    browser.waitForText("Tasks shown");
    assertThat(api.cluster.commands.remove().getDeletePayloads().getTaskId()).isEqualTo(TASK_ID);
  }

  @Test
  void skipsAFailedCompensation() throws Exception {
    var task =
        ConsoleSamples.createWaitingTask(TASK_ID, TASK_STATE_COMPENSATION_FAILED).toBuilder();
    int sequence = task.getEventsCount();
    task.addEventsBuilder()
        .setSequence(sequence)
        .setTimeMillis(5000)
        .getStateChangedBuilder()
        .setState(TASK_STATE_COMPENSATION_FAILED)
        .addUncompensatedStepNames("leg/reserve");
    api.cluster.task = task.build();
    openTask(api);

    browser.clickLabel("Skip compensation");
    browser.typeText("[name=step]", "leg");
    confirmAction();

    assertThat(api.cluster.commands.remove().getSkipCompensation().getSkip().getStepName())
        .isEqualTo("leg/reserve");
  }

  @Test
  void offersEachRoleOnlyWhatItMayDo(@TempDir Path secureDirectory) throws Exception {
    try (var secureApi = new ApiFixture(secureDirectory, Mode.SECURE, HttpLimits.DEFAULT)) {
      secureApi.cluster.task = ConsoleSamples.createWaitingTask(TASK_ID, TASK_STATE_SUSPENDED);
      secureApi.cluster.effects = Samples.createEffects(TASK_ID, 1);
      secureApi.cluster.summaryFields = ConsoleSamples.createSummaryWithHaltedTasks();
      openTask(secureApi);
      signIn("invalid");
      browser.waitForText("does not accept that token");

      signIn(secureApi.readToken("operator"));
      browser.waitForElements(
          "main button",
          "Signal task",
          "Cancel task",
          "Retry task",
          "Reset task",
          "Terminate task",
          "Resolve");
      browser.clickLabel("Sign out");

      signIn(secureApi.readToken("client"));
      browser.waitForElements("main button", "Signal task", "Cancel task");
      browser.waitForElements("nav a, main a", "Tasks", "Schedules");
      browser.saveScreenshot("task-client");
      browser.clickLabel("Sign out");

      signIn(secureApi.readToken("metrics"));
      browser.waitForText("A token with role metrics cannot read this page");
      browser.waitForElements("nav a");

      for (String role : List.of("observer", "viewer")) {
        browser.clickLabel("Sign out");
        signIn(secureApi.readToken(role));
        assertReadOnlyPage("Timeline");
        assertThat(browser.countElements("summary") > 0).isEqualTo(role.equals("viewer"));
        browser.clickLabel(Samples.CAPTURE_KEY);
        assertReadOnlyPage("Request");
        browser.clickLabel("Overview");
        assertReadOnlyPage("Tasks waiting for a worker of type booking v2");
        browser.clickLabel("Conflicted effects");
        assertReadOnlyPage("Saved outcome", "Reload");
        browser.clickLabel("Unresolved effects");
        browser.waitForElements("h1", "Unresolved effects");
        assertReadOnlyPage("gateway_unreachable", "Reload");
        browser.saveScreenshot("effects-" + role);
        browser.clickLabel(TASK_ID);
      }
    }
  }

  @Test
  void marksValuesAsStaleAndDisablesActionsWhileTheyCannotBeRefreshed() {
    openTask();

    api.cluster.unreachableShards =
        Set.copyOf(IntStream.range(0, FakeCluster.SHARD_COUNT).boxed().toList());
    browser.waitForText("may be outdated");
    assertThat(browser.countElements(".stale[inert] .badge"))
        .isEqualTo(browser.countElements("main .badge"));
    assertThat(browser.countElements("[inert] button"))
        .isEqualTo(browser.countElements("main button"));

    api.cluster.unreachableShards = Set.of();
    browser.waitUntil(() -> assertThat(browser.countElements(".stale, [inert]")).isZero());
  }

  @Test
  void keepsTheFilterAfterAnActionAndNamesWhatTheActionChanges() {
    api.cluster.effects = Samples.createEffects("trip-17", 30);
    browser.openPage(api.resolvePath("/#unresolved"));
    browser.typeText("[name=step_name]", "capture");
    browser.clickLabel("Select all 3");
    browser.clickLabel("Resolve 3 selected");
    browser.waitForText("3 of step capture at card, in tasks trip-17");

    confirmResolution();

    browser.waitForText("Resolve 0 selected");
    browser.clickLabel("Select all 3");
  }

  @Test
  void refreshesTheEffectListAndIgnoresSpaceAroundAFilter() {
    api.cluster.effects = Samples.createEffects("trip", 30);
    browser.openPage(api.resolvePath("/#unresolved"));
    browser.typeText("[name=step_name]", "capture ");
    browser.clickLabel("Select all 3");

    api.cluster.effects = api.cluster.effects.subList(0, 20);

    browser.waitForText("Select all 2", "Resolve 2 selected");
  }

  @Test
  void closesADialogWithItsView() {
    openTask();
    browser.clickLabel("Cancel task");

    browser.navigateBack();

    browser.waitUntil(() -> assertThat(browser.countElements("dialog")).isZero());
  }

  @Test
  void reportsALostReplyAsPossiblySavedEvenIfTheDialogWasClosed() {
    openTask();
    browser.executeScript(
        """
        const send = fetch;
        window.fetch = async (path, options) => {
          const response = await send(path, options);
          if (options.method === "GET") return response;
          document.querySelector("dialog").close();
          throw new TypeError("connection lost");
        };
        """);
    browser.clickLabel("Resolve");

    confirmResolution();

    browser.waitForText("may have been saved");
  }

  @Test
  void reportsEarlierBatchesOfAResolutionThatFails() {
    api.cluster.effects = Samples.createEffects("trip", 600);
    browser.openPage(api.resolvePath("/#unresolved"));
    browser.executeScript(
        """
        const send = fetch;
        let postCount = 0;
        window.fetch = async (path, options) => {
          if (options.method === "POST" && ++postCount > 1) throw new TypeError("connection lost");
          return send(path, options);
        };
        """);
    browser.clickLabel("Select all 600");
    browser.clickLabel("Resolve 600 selected");

    confirmResolution();

    browser.waitForText("500 of 600 were saved", "may have been saved");
  }

  @Test
  void reportsThatAConflictingOutcomeIsFinal() {
    api.cluster.commandCode = ResultCode.RESULT_CODE_OUTCOME_CONFLICT;
    openTask();
    browser.clickLabel("Resolve");

    confirmResolution();

    browser.waitForText("another outcome, which is final");
  }

  @Test
  void showsThatAPauseHoldsAnEffect() {
    api.cluster.isProviderPaused = true;

    browser.openPage(api.resolvePath("/#effect?key=" + Samples.CAPTURE_KEY));

    browser.waitForText("Provider card is paused");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/#conflicted", "/#effect?key=" + Samples.CAPTURE_KEY})
  void acknowledgesTheConflictThatItHasShown(String path) {
    TaskSnapshot.Builder task = api.cluster.task.toBuilder();
    task.addEventsBuilder().setSequence(5).getEffectConflictedBuilder().setStepIndex(1);
    api.cluster.task = task.build();
    listConflict("late_acceptance");
    browser.openPage(api.resolvePath(path));
    browser.clickLabel("Acknowledge");
    browser.waitForText("Acknowledge the late_acceptance of");

    listConflict("late_success");
    browser.typeText("dialog [name=reason]", "no charge" + Keys.ENTER);

    browser.waitUntil(() -> assertThat(api.cluster.commands).hasSize(1));
    assertThat(api.cluster.commands.getLast().getResolveEffect().getExpectedConflict())
        .isEqualTo("late_acceptance");
  }

  private void listConflict(String reason) {
    api.cluster.foundEffectFields = EffectSummary.newBuilder().setListedConflict(reason).build();
    api.cluster.effects =
        List.of(
            Samples.createEffects("trip", 1).getFirst().toBuilder()
                .setReason(reason)
                .setSavedOutcome(Outcome.OUTCOME_NOT_APPLIED)
                .build());
  }

  private void openTask() {
    browser.openPage(api.resolvePath("/#tasks"));
    browser.clickLabel(TASK_ID);
    browser.waitForText("Cancel task", "gateway_unreachable, attempt 1");
  }

  private static void confirmResolution() {
    browser.typeText("[name=outcome]", "s");
    browser.typeText("dialog [name=reason]", "settlement report");
    browser.clickLabel("Confirm");
  }

  private static void assertReadOnlyPage(String expectedText, String... expectedButtons) {
    browser.waitForText(expectedText);
    browser.waitForElements("main button, main [type=checkbox]", expectedButtons);
  }

  private static void signIn(String token) {
    browser.typeText("[name=token]", token + Keys.ENTER);
  }

  private static void openTask(ApiFixture server) {
    browser.openPage(server.resolvePath("/#task?id=" + URLEncoder.encode(TASK_ID, UTF_8)));
  }

  private static void confirmAction() {
    browser.typeText("dialog [name=reason]", "incident 7" + Keys.ENTER);
    browser.waitForElements("dialog");
  }
}
