package dev.baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.baton.server.config.ConfigLoader;
import dev.baton.server.security.ServerSecurity;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the client commands against a server that gives prepared replies. */
class ClientCommandsTest {
  private record Reply(int statusCode, String body) {}

  private record Result(int exitCode, String output, String errors) {}

  private final Queue<Reply> replies = new ConcurrentLinkedQueue<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();
  @TempDir Path directory;
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void startSendsAPlanFileWithItsValuesUnchanged() throws IOException {
    Files.writeString(directory.resolve("plan.json"), "\uFEFF{\"é\":\r\n19.90}\r\n");
    addReply(201, "{}");

    Result result = runClient("task start a/b --label k=v --input @DIR/plan.json");

    assertThat(result).isEqualTo(new Result(0, "Saved task a/b\n", ""));
    assertThat(requests)
        .singleElement()
        .asString()
        .startsWith("PUT /v1/tasks/a%2Fb ")
        .contains("\"input\":{\"é\":19.90}", "\"labels\":{\"k\":\"v\"}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'effect_key':'ch_1','outcome':'succeeded'}|is not one of Baton's",
        "{'task_id':'t','outcome':'succeeded'}|task_id and step_name",
        "{'task_id':'t','step_name':'s','outcome':'paid'}|outcome must be",
        "{'task_id':'t ','step_name':'s','outcome':'succeeded'}|surrounding spaces",
        "{'key':'k'}|unknown field 'key'",
        "{'effect_key':|line 2"
      })
  void reconcileChangesNothingIfARecordIsInvalid(String line, String expectedError)
      throws IOException {
    Files.writeString(directory.resolve("applied"), "\n" + line.replace('\'', '"'));
    addReply(200, "{'tasks':[{'id':'t'}]}");
    addReply(200, "{'effects':[]}");

    Result result = runClient("cluster reconcile --applied DIR/applied --reason restore --yes");

    assertThat(result.errors()).contains("line 2", expectedError);
    assertThat(requests).allMatch(request -> request.startsWith("GET"));
  }

  @ParameterizedTest
  @CsvSource({"t@9.baton-run, 1", "t, 2"})
  void reconcileKeepsATaskHeldWhoseLaterRunHasMadeCalls(String recordedId, int recordCount)
      throws IOException {
    String line =
        "{'task_id':'%s','step_name':'charge','outcome':'succeeded'}\n".formatted(recordedId);
    Files.writeString(directory.resolve("applied"), line.replace('\'', '"').repeat(recordCount));
    for (int index = 0; index < 2; index++) {
      addReply(200, "{'tasks':[{'id':'t'}]}");
      addReply(200, "{'effects':[]}");
    }
    addReply(
        200, "{'steps':[{'name':'charge','effect_key':'k','result':{'outcome':'succeeded'}}]}");
    // Enough for a release and another round.
    List.of("{}", "{}", "{}").forEach(body -> addReply(200, body));

    Result result =
        runClient("cluster reconcile --applied DIR/applied --reason r --yes --idle-timeout 0s");

    assertThat(requests).allMatch(request -> request.startsWith("GET"));
    assertThat(result.exitCode()).isEqualTo(6);
  }

  @Test
  void backupWaitsForASourceThatRefusesReads() {
    String sources = "{'shards':[{'nodes':['a1','b1'],'delivery_count':0}]}";
    String files = "{'files':[{'id':'0a','name':'CURRENT','size_bytes':1}]}";
    List.of(sources, sources, files).forEach(body -> addReply(200, body));
    addReply(503, "{'code':'NOT_READY'}");
    addReply(200, "{}");
    addReply(403, "{'code':'FORBIDDEN'}");
    addReply(200, "{}");

    assertThat(runClient("cluster backup --output DIR/backups").exitCode()).isEqualTo(5);

    assertThat(requests).filteredOn(request -> request.contains("/files/0a")).hasSize(2);
    assertThat(requests).noneMatch(request -> request.contains("/b1/"));
  }

  @Test
  void backupRepeatsACutDuringWhichAMessageArrived() {
    String sources =
        "{'cluster_name':'c','cluster_id':'1','shards':[{'nodes':['a1'],'delivery_count':%d}]}";
    String files = "{'files':[{'id':'0a','name':'CURRENT','size_bytes':0}]}";
    addReply(200, sources.formatted(0));
    for (int countBefore : List.of(0, 1)) {
      // The first pass, the pause, the cut, and the resumption and closing.
      List.of(sources.formatted(0), files, "{}", "{}", sources.formatted(countBefore), files)
          .forEach(body -> addReply(200, body));
      List.of(sources.formatted(1), "{}", "{}").forEach(body -> addReply(200, body));
    }

    Result result = runClient("cluster backup --output DIR/backups");

    assertThat(result.errors()).contains("ended before the last checkpoint");
    assertThat(result.output()).startsWith("Backup 1 holds");
    assertThat(requests).filteredOn(request -> request.contains("resume-messages")).hasSize(2);
  }

  @Test
  void resendSubmitsOnlyThePreviewedEffectsAndOnlyAfterConfirmation() {
    String preview =
        "{'results':[{'effect':{'effect_key':'k1','provider':'card'}},{'effect_key':'k2','code':'OUTCOME_CONFLICT'}]}";
    addReply(200, preview);
    assertThat(runClient("effect resend k1 k2 --reason lost").errors()).contains("Add --yes");
    assertThat(requests).singleElement().asString().contains("\"dry_run\":true");

    addReply(200, preview);
    addReply(200, "{'results':[{'effect_key':'k1','saved':true,'repeated':false}]}");
    Result result = runClient("effect resend k1 k2 --reason lost --sender-off --yes");

    assertThat(requests.getLast())
        .contains("\"effect_keys\":[\"k1\"]", "\"sender_off\":true", "\"dry_run\":false");
    assertThat(result.output())
        .contains("Saved the request to resend 1 effects", "OUTCOME_CONFLICT");
    assertThat(result.exitCode()).isEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({
    "held_task_count, tasks held after a data loss: 20",
    "held_effect_count, lost writes may have sent: 20"
  })
  void clusterStatusIsNotHealthyAfterADataLoss(String countName, String expectedWarning) {
    addReply(200, "{'nodes':[],'shards':[],'workers':[{'name':'w'}]}");
    addReply(200, "{'" + countName + "':20}");

    assertThat(runClient("cluster status").output())
        .contains(expectedWarning)
        .doesNotContain("healthy");
  }

  @Test
  void releaseAllSelectsTheHeldTasks() {
    addReply(200, "{'tasks':[{'id':'trip'}]}");
    addReply(200, "{'results':[{'id':'trip','result':'changed'}]}");

    assertThat(runClient("task release-all --reason checked --yes").exitCode()).isZero();

    assertThat(requests.getLast())
        .startsWith("POST /v1/bulk/release ")
        .contains("\"filter\":{\"held\":true}", "\"task_ids\":[\"trip\"]");
  }

  @Test
  void startReportsLabelsThatWereNotSaved() {
    addReply(200, "{'id':'trip','labels_saved':false}");

    Result result = runClient("task start trip --label k=v --input {}");

    assertThat(result.exitCode()).isZero();
    assertThat(result.errors()).contains("--label was not saved");
  }

  @Test
  void listJoinsPagesEscapesControlCharactersAndReportsMissingShards() {
    addReply(
        200, "{'tasks':[{'id':'a\\u001b[2J'}],'next_page_token':'t','unreachable_shards':[4]}");
    addReply(200, "{'tasks':[{'id':'second'}],'next_page_token':null,'unreachable_shards':[]}");

    Result result = runClient("task list --label a=b&c");

    assertThat(requests.getLast()).contains("label=a%3Db%26c", "page_token=t");
    assertThat(result.output()).contains("a\\u001b[2J", "second").doesNotContain("\u001b");
    assertThat(result.errors()).contains("shards [4]");
    assertThat(result.exitCode()).isEqualTo(6);
  }

  @ParameterizedTest
  @CsvSource({
    "400, INVALID_REQUEST, 1",
    "404, TASK_NOT_FOUND, 3",
    "409, INVALID_TASK_STATE, 4",
    "403, FORBIDDEN, 5",
    "503, NO_QUORUM, 6"
  })
  void refusalGivesOneLineAndItsExitCode(int statusCode, String code, int expectedExitCode) {
    addReply(statusCode, "{'code':'" + code + "','detail':'cause'}");

    Result result = runClient("task cancel trip");

    assertThat(result.exitCode()).isEqualTo(expectedExitCode);
    assertThat(result.errors()).hasLineCount(1).contains(code);
  }

  @Test
  void updateRepeatsAPendingRequestAndPrintsTheAnswer() {
    addReply(202, "{'state':'pending'}");
    addReply(200, "{'state':'completed','result':{'price':19.90}}");
    addReply(202, "{'state':'pending'}");

    Result result = runClient("task update trip change --update-id u1 --value 3");

    assertThat(result).isEqualTo(new Result(0, "{\"price\":19.90}\n", ""));
    assertThat(requests)
        .hasSize(2)
        .allMatch(
            request -> request.matches("PUT /v1/tasks/trip/updates/change/u1\\?wait=\\d+ms 3"));
    assertThat(runClient("task update trip change --update-id u2 --wait 0s").exitCode())
        .isEqualTo(6);
  }

  @Test
  void savesListsAndDeletesSchedules() {
    addReply(201, "{}");
    addReply(200, "{'schedules':[{'id':'fees','interval':'5m'}],'next_page_token':null}");
    addReply(404, "{'code':'SCHEDULE_NOT_FOUND','detail':'cause'}");

    assertThat(runClient("schedule put fees --type report --interval 5m --overlap allow").output())
        .isEqualTo("Saved schedule fees\n");
    assertThat(runClient("schedule list").output()).contains("NEXT_DUE_AT", "fees", "5m");
    assertThat(runClient("schedule delete other").exitCode()).isEqualTo(3);

    assertThat(requests.getFirst())
        .startsWith("PUT /v1/schedules/fees ")
        .contains("\"interval\":\"5m\"", "\"overlap\":\"allow\"");
    assertThat(requests.getLast()).startsWith("DELETE /v1/schedules/other");
  }

  @Test
  void refusesAnIdThatTheLocaleCouldNotDecode() {
    assertThat(runClient("task start trip-\uFFFD").errors()).contains("LC_ALL");
    assertThat(requests).isEmpty();
  }

  @Test
  void textStatusFetchesPayloadsOnlyForACompletedTask() {
    addReply(200, "{'state':'running'}");
    addReply(200, "{'state':'completed'}");
    addReply(200, "{'state':'completed','result':'ticket-7'}");

    assertThat(runClient("task status a").output()).contains("running");
    assertThat(runClient("task status b").output()).contains("ticket-7");
    assertThat(requests)
        .map(request -> request.contains("include_payloads=false"))
        .containsExactly(true, true, false);
  }

  @Test
  void statusShowsATimeoutWithoutACancellationRequest() {
    addReply(200, "{'state':'compensating','cancel_requested':true,'timed_out':true}");

    assertThat(runClient("task status trip").output())
        .containsIgnoringCase("timed")
        .doesNotContainIgnoringCase("cancel");
  }

  @Test
  void addressesATaskWhoseIdIsADotSegment() {
    addReply(200, "{'state':'running'}");

    assertThat(runClient("task status ..").exitCode()).isZero();
    assertThat(requests).singleElement().asString().startsWith("GET /v1/tasks/%2E%2E?");
  }

  @Test
  void refusesJsonWithARepeatedKey() {
    addReply(201, "{}");

    Result result = runClient("task start trip --input {\"a\":{\"amount\":1,\"amount\":2}}");

    assertThat(requests).isEmpty();
    assertThat(result.errors()).contains("--input", "amount");
  }

  @Test
  void failsIfItsOutputCannotBeWritten() {
    addReply(200, "{'state':'running'}");
    String[] arguments = {
      "task", "status", "trip", "--server", "http://127.0.0.1:" + server.getAddress().getPort()
    };
    var closedOutput = new PrintWriter(new StringWriter());
    closedOutput.close();
    var errors = new StringWriter();

    int exitCode =
        BatonCommand.createCommandLine(arguments)
            .setOut(closedOutput)
            .setErr(new PrintWriter(errors))
            .execute(arguments);

    assertThat(exitCode).isEqualTo(1);
    assertThat(errors.toString()).contains("standard output");
  }

  @Test
  void waitFailsUnlessTheTaskCompletes() {
    List.of("running", "failed", "failed")
        .forEach(state -> addReply(200, "{'state':'" + state + "'}"));

    assertThat(runClient("task wait trip --json"))
        .isEqualTo(new Result(1, "{\"state\":\"failed\"}\n", ""));
  }

  @Test
  void followContinuesAfterTheLastEvent() {
    addReply(200, "{}");
    addReply(200, "id: 0\ndata: {'sequence':0}\n\n");
    addReply(200, "{}");
    addReply(200, ": heartbeat\n\n");
    addReply(200, "{}");
    addReply(204, "");
    addReply(200, "{}");

    assertThat(runClient("task events trip --follow --json"))
        .isEqualTo(new Result(0, "{\"sequence\":0}\n", ""));
    assertThat(requests).hasSize(7).element(5).asString().contains("after_sequence=0");
  }

  @Test
  void followPrintsTheRestOfItsRunAfterANewRunHasStarted() {
    addReply(200, "{}");
    addReply(200, "id: 0\ndata: {'sequence':0,'type':'later'}\n\n");
    addReply(200, "{'run':3,'previous_run_id':'second'}");
    addReply(200, "{'run':2,'previous_run_id':'first'}");
    addReply(200, "{}");
    addReply(200, "id: 0\ndata: {'sequence':0}\n\n");
    addReply(200, "{}");
    addReply(204, "");
    addReply(200, "{}");

    assertThat(runClient("task events trip --follow --json"))
        .isEqualTo(new Result(0, "{\"sequence\":0}\n", ""));
    assertThat(requests.get(5)).startsWith("GET /v1/tasks/first/events");
  }

  @Test
  void resolveNeedsAReasonSendsBatchesAndReportsAConflict() throws IOException {
    Files.writeString(directory.resolve("keys"), "key\r\n".repeat(500) + "last\r\n");
    addReply(200, "{'results':[{'effect_key':'key','saved':true}]}");
    addReply(200, "{'results':[{'effect_key':'last','saved':false,'code':'OUTCOME_CONFLICT'}]}");
    String command = "effect resolve @DIR/keys --outcome declined";

    assertThat(runClient(command).exitCode()).isEqualTo(2);
    assertThat(runClient(command + " --reason report").exitCode()).isEqualTo(4);
    assertThat(requests).hasSize(2).last().asString().contains("\"effect_keys\":[\"last\"]");
  }

  @Test
  void resolveSendsSmallerBatchesForALargeBody() throws IOException {
    Files.writeString(directory.resolve("body"), '"' + "x".repeat(1_000_000) + '"');
    addReply(200, "{'results':[]}");
    addReply(200, "{'results':[]}");

    runClient("effect resolve a b c --outcome succeeded --reason report --body @DIR/body");

    assertThat(requests).hasSize(2).last().asString().contains("\"effect_keys\":[\"c\"]");
  }

  @ParameterizedTest
  @CsvSource({"--dry-run --yes, 0", "--max-per-second 5, 1"})
  void bulkActionOnlyPreviewsUnlessItIsConfirmed(String option, int expectedExitCode) {
    addReply(200, "{'tasks':[{'id':'trip-7','type':'booking','state':'running'}]}");

    Result result = runClient("task terminate-all --type booking --reason test " + option);

    assertThat(result.exitCode()).isEqualTo(expectedExitCode);
    assertThat(result.output()).contains("1 tasks to terminate", "trip-7");
    assertThat(requests).singleElement().asString().contains("\"dry_run\":true");
  }

  @Test
  void bulkActionChangesThePreviewedTasksAndRepeatsUnconfirmedOnes() {
    addReply(200, "{'tasks':[{'id':'a'}],'next_page_token':'t'}");
    addReply(200, "{'tasks':[{'id':'b'}],'unreachable_shards':[4]}");
    addReply(200, "{'results':[{'id':'a','result':'skipped'},{'id':'b','result':'unconfirmed'}]}");
    addReply(200, "{'results':[{'id':'b','result':'changed'}]}");

    Result result = runClient("task retry-all --label k=v=w --reason test --yes --json");

    assertThat(requests).allMatch(request -> request.contains("{\"labels\":{\"k\":\"v=w\"}}"));
    assertThat(requests).hasSize(4).last().asString().contains("\"task_ids\":[\"b\"]");
    assertThat(result.output()).hasLineCount(1).contains("\"changed_count\":1,\"skipped_count\":1");
    assertThat(result.errors()).contains("1 of 2 tasks", "2 of 2 tasks", "shards [4]");
    assertThat(result.exitCode()).isEqualTo(6);
  }

  @Test
  void clusterStatusNamesTheFailedRegion() {
    addReply(200, "{'nodes':[{'region':'a','reachable':true,'ready':true},{'region':'b'}]}");

    Result result = runClient("cluster status");

    assertThat(result.output()).contains(": region b is unreachable\n");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  @Test
  void clusterStatusShowsReleasesAndTasksWithoutAWorker() {
    addReply(
        200,
        "{'nodes':[{'reachable':true,'ready':true,'version':'1.2.3'}],'workers':[{'version':'4.5.6'}]}");
    addReply(200, "{'tasks_without_worker':[{'type':'trip','type_version':2,'task_count':7}]}");

    Result result = runClient("cluster status");

    assertThat(result.output())
        .contains("1.2.3", "4.5.6", "tasks without a worker for type trip version 2: 7")
        .doesNotContain("healthy");
    assertThat(result.exitCode()).isZero();
  }

  @Test
  void clusterStatusShowsLoadAndEvacuation() {
    addReply(
        200,
        "{'nodes':[{'reachable':true,'ready':true,'load':{'cpu_percent':63}}],'evacuated_region':'b',"
            + "'load':{'two_region_percent':76,'limiting_node':'a1','limiting_cause':'its disk',"
            + "'warnings':['server a1 is slow']}}");
    addReply(200, "{}");

    Result result = runClient("cluster status");

    assertThat(result.output())
        .contains(
            ": server a1 is slow; the leaders of region b are evacuated",
            "Load: 76% of two regions' CPU",
            "Limited by server a1: its disk",
            " 63 ");
    assertThat(result.exitCode()).isZero();
  }

  @Test
  void evacuateLeadersWaitsUntilTheRegionLeadsNoShard() {
    addReply(202, "{'membership_version':2}");
    addReply(200, "{'membership_version':2,'nodes':[{'region':'a','leader_count':3}]}");
    addReply(200, "{'membership_version':2,'nodes':[{'region':'a','leader_count':0}]}");

    Result result = runClient("cluster evacuate-leaders a --reason maintenance");

    assertThat(requests.getFirst()).startsWith("POST /v1/cluster/regions/a/evacuate ");
    assertThat(result.output()).endsWith("region=a leader_count=0 complete=true\n");
    assertThat(result.exitCode()).isZero();
  }

  @Test
  void clusterStatusIsNotHealthyWhileHistoriesLackACopy() {
    addReply(
        200,
        "{'nodes':[{'name':'a2','reachable':true,'ready':true,'incomplete_replica_count':3}]}");

    Result result = runClient("cluster status");

    assertThat(result.output()).contains("server a2 is still copying the histories of 3 shards");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  @Test
  void clusterStatusIsNotHealthyWhileRebalancingIsBlocked() {
    addReply(200, "{'nodes':[{'reachable':true,'ready':true}],'rebalancing':true,'moves':[]}");
    addReply(200, "{}");

    Result result = runClient("cluster status");

    assertThat(result.output()).contains(": the rebalancing is pending").doesNotContain("healthy");
    assertThat(result.exitCode()).isZero();
  }

  @Test
  void clusterStatusCountsShardsWithUnconfirmedDisks() {
    addReply(200, "{'nodes':[{'reachable':true,'ready':true}]}");
    addReply(200, "{'unconfirmed_shard_count':2}");

    assertThat(runClient("cluster status").output())
        .contains(": shards that wait for confirm-disks or accept-data-loss: 2\n");
  }

  @Test
  void addNodeFailsIfTheServerHasAnotherRegion() {
    addReply(202, "{'membership_version':2}");
    addReply(200, "{'membership_version':2,'nodes':[{'name':'b2','configured_region':'b'}]}");

    Result result =
        runClient("cluster add-node b2 --region a --address b2.test:7100 --reason test");

    assertThat(result.errors()).contains("region=a, but its configuration has region=b");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  @Test
  void clusterStatusNamesWhatNeedsAnOperator() {
    addReply(200, "{'nodes':[{'region':'a','reachable':true,'ready':true}]}");
    addReply(200, "{'suspended_task_count':2,'providers':[{'name':'card','conflicted_count':1}]}");

    Result result = runClient("cluster status");

    assertThat(result.output()).contains(": suspended tasks: 2; conflicted effects of card: 1\n");
    assertThat(result.exitCode()).isZero();
  }

  @Test
  void clusterStatusWarnsAboutExpiringCertificate() {
    Instant expiry = Instant.now().plus(Duration.ofDays(29));
    addReply(
        200,
        """
        {'nodes':[{'name':'a1','reachable':true,'ready':true,
          'certificate_expiries':{'authority':'%s','node':'%s'}}]}"""
            .formatted(expiry.plus(Duration.ofDays(2)), expiry));
    addReply(200, "{}");

    Result result = runClient("cluster status");

    assertThat(result.output())
        .contains(": certificate 'node' of server a1 is valid only until " + expiry + "\n");
    assertThat(result.exitCode()).isZero();
  }

  @Test
  void resolveRefusesAFileWithoutKeys() throws IOException {
    Files.writeString(directory.resolve("keys"), "\n");

    Result result = runClient("effect resolve @DIR/keys --outcome declined --reason report --json");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errors()).contains("no effect key");
  }

  @Test
  void removeNodeCompletesWhenItPollsTheRemovedServer() {
    addReply(202, "{'membership_version':2}");
    String status =
        "{'membership_version':3,'observer':'%s','nodes':[{'name':'a1','state':'removing','reachable':true,'replica_count':%d},{'name':'b1','reachable':true}]}";
    addReply(200, status.formatted("a1", 1));
    addReply(200, status.formatted("b1", 0));
    addReply(200, status.formatted("a1", 0));

    assertThat(runClient("cluster remove-node a1 --reason test").exitCode()).isZero();
    assertThat(replies).isEmpty();
  }

  @Test
  void setupCommandsWriteFilesThatAServerAccepts() throws IOException {
    Path configFile = directory.resolve("cluster.yaml");
    assertThat(runCommand("cluster init --output-dir DIR --node a1,a,a.test:7100").errors())
        .contains("exactly 3 regions");
    assertThat(directory).isEmptyDirectory();

    assertThat(runCommand("cluster init --output-dir DIR").exitCode()).isZero();
    assertThat(
            runCommand("cluster issue-certificate --config DIR/cluster.yaml --node a1").exitCode())
        .isZero();
    String entry =
        runCommand("cluster create-token --name ana --role operator --output DIR/ana").output();
    Files.writeString(
        configFile, Files.readString(configFile).replace("tokens:\n", "tokens:\n" + entry));

    var security = new ServerSecurity(ConfigLoader.loadConfig(configFile), "a1");
    assertThat(security.findPrincipal(Files.readString(directory.resolve("ana")).strip()).name())
        .isEqualTo("ana");
  }

  @Test
  void showsAndNamesTheConflictOfAnEffect() {
    addReply(200, "{'task_id':'trip','conflict':'late_success','step':{'name':'capture'}}");
    addReply(200, "{'task_id':'trip','step':{'name':'capture'}}");
    addReply(200, "{}");
    addReply(200, "{}");

    assertThat(runClient("effect status key").output()).containsPattern("conflict: +late_success");
    assertThat(runClient("effect status key").output()).doesNotContain("conflict");
    runClient("effect acknowledge key --conflict late_success --reason refunded");
    assertThat(requests.getLast()).contains("\"conflict\":\"late_success\"");
    runClient("effect acknowledge key --reason refunded");
    assertThat(requests.getLast()).contains("refunded").doesNotContain("conflict");
  }

  private void addReply(int statusCode, String singleQuotedJson) {
    replies.add(new Reply(statusCode, singleQuotedJson.replace('\'', '"')));
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      requests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI() + " " + body);
      Reply reply = replies.remove();
      byte[] replyBody = reply.body().getBytes(UTF_8);
      exchange.sendResponseHeaders(
          reply.statusCode(), replyBody.length == 0 ? -1 : replyBody.length);
      exchange.getResponseBody().write(replyBody);
    }
  }

  private Result runClient(String commandLine) {
    return runCommand(
        commandLine
            + " --retry-timeout 0s --server http://127.0.0.1:"
            + server.getAddress().getPort());
  }

  /** DIR in {@code commandLine} stands for the temporary directory. */
  private Result runCommand(String commandLine) {
    var output = new StringWriter();
    var errors = new StringWriter();
    String[] arguments =
        Splitter.on(' ')
            .splitToStream(commandLine)
            .map(argument -> argument.replace("DIR", directory.toString()))
            .toArray(String[]::new);
    int exitCode =
        BatonCommand.createCommandLine(arguments)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(arguments);
    return new Result(exitCode, output.toString(), errors.toString());
  }
}
