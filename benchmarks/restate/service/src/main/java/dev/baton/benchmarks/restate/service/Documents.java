package dev.baton.benchmarks.restate.service;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts of Baton's start request and task status that the load generator uses. */
final class Documents {
  static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .setSerializationInclusion(JsonInclude.Include.NON_NULL)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  record Start(Plan input) {}

  record Plan(List<Step> steps) {}

  /** A sleep, unless it has an effect, a signal or parallel effects. */
  record Step(
      String name,
      @Nullable Effect effect,
      @Nullable String signal,
      @Nullable List<Step> parallel,
      long sleepMs) {}

  record Effect(String provider, String path, TokenBuffer body) {}

  record Signal(String name, String confirmedBy) {}

  record Status(String state, List<StepStatus> steps) {}

  record StepStatus(
      String name, String state, @Nullable String effectKey, @Nullable Result result) {}

  record Result(String outcome, int statusCode, Receipt body) {}

  record Receipt(String reference) {}

  private Documents() {}
}
