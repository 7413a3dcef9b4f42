package dev.baton.server.http.endpoint;

import com.google.common.collect.ImmutableList;
import dev.baton.core.port.EffectGateway;
import dev.baton.core.schedule.DueTimes;
import dev.baton.core.schedule.Schedules;
import dev.baton.protocol.Command;
import dev.baton.protocol.DeleteSchedule;
import dev.baton.protocol.ScheduleTiming;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ApiRequest;
import dev.baton.server.http.exchange.ApiResponse;
import dev.baton.server.http.exchange.JsonBody;
import io.vertx.core.Future;
import java.util.List;

/** The requests that create, replace and delete schedules. */
public final class ScheduleCommandEndpoints {
  private static final List<String> FIELD_NAMES =
      ImmutableList.<String>builder()
          .addAll(StartRequestParser.FIELD_NAMES)
          .add("cron", "time_zone", "interval", "overlap")
          .build();
  private static final List<String> OVERLAP_RULES = List.of("skip", "allow");

  private final ShardClient shards;
  private final StartRequestParser startParser;

  public ScheduleCommandEndpoints(ShardClient shards, EffectGateway gateway) {
    this.shards = shards;
    startParser = new StartRequestParser(gateway);
  }

  public Future<ApiResponse> putSchedule(ApiRequest request) {
    String scheduleId = request.getPathParameter("id");
    JsonBody body = request.parseFields(FIELD_NAMES);
    StartRequestParser.ParsedStart start = startParser.parseBody(scheduleId, request, body);
    if (start.providerRefusal() != null) {
      throw start.providerRefusal();
    }
    String overlap = body.hasField("overlap") ? body.getText("overlap") : OVERLAP_RULES.getFirst();
    if (!OVERLAP_RULES.contains(overlap)) {
      throw ApiRequest.rejectChoice("overlap", overlap, OVERLAP_RULES);
    }
    Command.Builder command = Command.newBuilder();
    try {
      ScheduleTiming timing = parseTiming(body);
      // This spares the shard's thread the search for a date that does not exist.
      var _ = DueTimes.computeFirst(timing, System.currentTimeMillis());
      command.setPutSchedule(
          Schedules.buildDefinition(start.command(), timing, overlap.equals("allow")));
    } catch (IllegalArgumentException e) {
      throw ApiException.rejectRequest(String.valueOf(e.getMessage()));
    }
    return shards
        .submitCommand(scheduleId, request.addRequestId(command))
        .map(
            existed -> TaskCommandEndpoints.createAcknowledgement(existed ? 200 : 201, scheduleId));
  }

  public Future<ApiResponse> deleteSchedule(ApiRequest request) {
    String scheduleId = request.getPathParameter("id");
    var command =
        Command.newBuilder()
            .setDeleteSchedule(DeleteSchedule.newBuilder().setScheduleId(scheduleId));
    return shards
        .submitCommand(scheduleId, request.addRequestId(command))
        .map(_ -> TaskCommandEndpoints.createAcknowledgement(200, scheduleId));
  }

  private static ScheduleTiming parseTiming(JsonBody body) {
    ScheduleTiming.Builder timing = ScheduleTiming.newBuilder();
    if (body.hasField("cron")) {
      timing.setCron(body.getName("cron")).setTimeZone("UTC");
    }
    if (body.hasField("time_zone")) {
      timing.setTimeZone(body.getName("time_zone"));
    }
    if (body.hasField("interval")) {
      timing.setInterval(body.getName("interval"));
    }
    return timing.build();
  }
}
