package dev.baton.server.http;

import static dev.baton.protocol.TaskAction.TASK_ACTION_RETRY;
import static dev.baton.server.http.ApiFixture.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.protocol.ResultCode;
import dev.baton.protocol.RetryTask;
import dev.baton.protocol.TaskFilter;
import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.exchange.HttpLimits;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class BulkTaskApiTest {
  private static final String FILTER =
      "'filter':{'type':'plan','type_version':2,'started_from':'1970-01-01T01:00:01+01:00'}";

  @TempDir Path directory;
  @AutoClose private ApiFixture api;

  @BeforeEach
  void startApi() throws Exception {
    api = new ApiFixture(directory, Mode.INSECURE, HttpLimits.DEFAULT);
  }

  @Test
  void refusesARequestThatCouldSelectMoreThanItsSenderIntended() throws Exception {
    Map<String, String> detailsByFields =
        Map.ofEntries(
            Map.entry("'page_size':1", "filter must be an object"),
            Map.entry("'filter':{}", "at least one of"),
            Map.entry("'filter':{'started_before':'2030-01-01T00:00:00Z'}", "at least one of"),
            Map.entry("'filter':{'state':'running','typ':'a'}", "Unknown field 'typ'"),
            Map.entry("'filter':{'state':'suspend'}", "must be one of"),
            Map.entry("'filter':{'state':'running','type':''}", "filter.type must not be"),
            Map.entry("'filter':{'state':'running','type':null}", "filter.type must not be"),
            Map.entry("'filter':{'state':'running','labels':{}}", "filter.labels must not be"),
            Map.entry("'filter':{'state':'running','type_version':2}", "requires type"),
            Map.entry("'filter':{'type':'a','type_version':0}", "type_version=0"),
            Map.entry("'filter':{'type':'a','started_from':'2027-01-08'}", "with an offset"),
            Map.entry(FILTER + ",'task_ids':[]", "non-empty array"),
            Map.entry(FILTER + ",'task_ids':null", "non-empty array"),
            Map.entry(FILTER + ",'dryrun':true", "Unknown field 'dryrun'"));

    for (Map.Entry<String, String> entry : detailsByFields.entrySet()) {
      var response = postFields("terminate", entry.getKey() + ",'dry_run':false");
      assertProblem(response, 400, "INVALID_REQUEST", entry.getValue());
    }
    assertProblem(postFields("terminate", FILTER), 400, "INVALID_REQUEST", "dry_run is required");
    assertProblem(
        postFields("terminate?dry_run=true", FILTER + ",'dry_run':false"),
        400,
        "INVALID_REQUEST",
        "Unknown query parameter");
    assertThat(api.cluster.commands).isEmpty();
  }

  @Test
  void dryRunListsTheTasksAndChangesNone() throws Exception {
    JsonNode page = ApiFixture.parseJson(postFields("cancel", FILTER + ",'dry_run':true").body());

    assertThat(page.path("tasks").findValuesAsText("id")).containsExactly("trip");
    assertThat(api.cluster.commands).isEmpty();
  }

  @Test
  void eachCommandHasTheFilterAsItsCondition() throws Exception {
    var response = postFields("retry", FILTER + ",'dry_run':false,'to_type_version':3");

    assertThat(response.body()).contains("{\"id\":\"trip\",\"result\":\"changed\"}");
    RetryTask retry = api.cluster.commands.getLast().getRetryTask();
    assertThat(retry.getTypeVersion()).isEqualTo(3);
    assertThat(retry.getCondition())
        .isEqualTo(api.cluster.queries.getLast().getListTasks().getFilter())
        .isEqualTo(
            TaskFilter.newBuilder()
                .setType("plan")
                .setTypeVersion(2)
                .setStartedFromMillis(1_000)
                .setAction(TASK_ACTION_RETRY)
                .build());
  }

  @ParameterizedTest
  @CsvSource({"RESULT_CODE_STALE_COMMAND, skipped", "RESULT_CODE_COMMIT_UNKNOWN, unconfirmed"})
  void reportsEachListedTaskOnce(ResultCode code, String expectedResult) throws Exception {
    api.cluster.commandCode = code;

    var response = postFields("terminate", FILTER + ",'dry_run':false,'task_ids':['a','b','a']");

    assertThat(ApiFixture.parseJson(response.body()).findValuesAsText("result"))
        .containsExactly(expectedResult, expectedResult);
    assertThat(api.cluster.queries).isEmpty();
  }

  private HttpResponse<String> postFields(String action, String fields) throws Exception {
    return api.sendRequest(
        "POST", "/v1/bulk/" + action, ("{'reason':'test'," + fields + "}").replace('\'', '"'));
  }
}
