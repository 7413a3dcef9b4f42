package dev.baton.protocol.plan;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonParser;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.baton.protocol.Limits;
import dev.baton.protocol.PlanStage;
import dev.baton.protocol.PlanStep;
import dev.baton.protocol.RequestValues;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.TaskMessageRules;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.ValueReference;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Parses and validates the input of a {@code plan} task. Bodies share the input's memory. */
public final class PlanParser {
  private static final String PARALLEL_FIELD = "parallel";

  private final JsonCursor cursor;
  private final List<PlanStage> stages = new ArrayList<>();
  private final Set<String> stepNames = new HashSet<>();
  private final Set<String> stepNamesWithValue = new HashSet<>();
  private final Set<String> referencedStepNames = new HashSet<>();
  private final Set<String> childStepNames = new HashSet<>();
  private final List<Plan.PlannedRequest> childRequests = new ArrayList<>();
  private final int depth;
  private boolean continueOnDecline;

  private PlanParser(JsonCursor cursor, int depth) {
    this.depth = depth;
    this.cursor = cursor;
  }

  /**
   * Parses {@code input}. Providers and paths depend on the cluster's configuration, so the caller
   * validates those through {@link Plan#listRequests}.
   *
   * @throws InvalidPlanException if the plan is malformed or exceeds a limit
   */
  public static Plan parsePlan(ByteString input) {
    return parsePlan(input, /* depth= */ 0);
  }

  /** {@code depth} is the number of plans that enclose {@code input}. */
  private static Plan parsePlan(ByteString input, int depth) {
    try (JsonParser parser = JsonCodec.PAYLOAD.createParser(input.toByteArray())) {
      try {
        parser.nextToken();
        Plan plan = new PlanParser(new JsonCursor(parser, input), depth).readPlan();
        checkArgument(parser.nextToken() == null, "unexpected content after the plan");
        return plan;
      } catch (IllegalArgumentException e) {
        throw new InvalidPlanException(parser.getParsingContext().pathAsPointer().toString(), e);
      }
    } catch (IOException e) {
      throw new InvalidPlanException("", new InvalidJsonException(e));
    }
  }

  private Plan readPlan() throws IOException {
    Set<String> fieldNames = cursor.readObject(this::readPlanField);
    checkArgument(fieldNames.contains("steps"), "\"steps\" is required");
    return new Plan(
        continueOnDecline,
        List.copyOf(stages),
        Set.copyOf(referencedStepNames),
        List.copyOf(childRequests));
  }

  private void readPlanField(String fieldName) throws IOException {
    switch (fieldName) {
      case "steps" -> cursor.readArray(() -> addStage(readStage()));
      case "on_decline" -> {
        String policy = cursor.readString();
        continueOnDecline = policy.equals("continue");
        checkArgument(
            continueOnDecline || policy.equals("fail"),
            "expected \"fail\" or \"continue\", but found \"%s\"",
            policy);
      }
      default -> throw JsonCursor.rejectField(fieldName, "steps or on_decline");
    }
  }

  private PlanStage readStage() throws IOException {
    PlanStage.Builder stage = PlanStage.newBuilder();
    var step = new StepParser(cursor);
    Set<String> fieldNames =
        cursor.readObject(
            fieldName -> {
              if (fieldName.equals(PARALLEL_FIELD)) {
                cursor.readArray(() -> stage.addSteps(readParallelMember()));
              } else {
                step.readField(fieldName);
              }
            });
    if (!fieldNames.contains(PARALLEL_FIELD)) {
      return stage.addSteps(registerStep(step.buildStep(fieldNames))).build();
    }
    checkArgument(fieldNames.size() == 1, "\"parallel\" must be the only field of its object");
    checkArgument(stage.getStepsCount() > 0, "\"parallel\" requires at least one step");
    return stage.build();
  }

  private PlanStep readParallelMember() throws IOException {
    var step = new StepParser(cursor);
    return registerStep(step.buildStep(cursor.readObject(step::readField)));
  }

  private PlanStep registerStep(PlanStep step) {
    String stepName = step.getDefinition().getName();
    registerName(stepName);
    registerReferences(step.getRequestValues(), stepNamesWithValue::contains);
    if (step.hasCompensation()) {
      registerName(StepRules.deriveCompensationName(stepName, 1));
      registerReferences(
          step.getCompensationValues(),
          name -> name.equals(stepName) || stepNamesWithValue.contains(name));
    }
    checkArgument(
        !step.hasRecipientStepName() || childStepNames.contains(step.getRecipientStepName()),
        "step \"%s\" is not an earlier child step",
        step.getRecipientStepName());
    if (step.getDefinition().hasChild()) {
      registerChild(step);
    }
    return step;
  }

  /** A child that is a plan is validated with its parent, with samples for its references. */
  private void registerChild(PlanStep step) {
    TaskMessageRules.checkDepth(depth + 1);
    childStepNames.add(step.getDefinition().getName());
    TaskSpecification child = step.getDefinition().getChild();
    if (child.getType().equals(Plan.TASK_TYPE)) {
      ByteString input =
          RequestTemplate.ofPayload(child.getInput(), step.getRequestValues())
              .createSample()
              .getBody();
      childRequests.addAll(parsePlan(input, depth + 1).listRequests());
    }
  }

  private void registerName(String name) {
    checkArgument(stepNames.add(name), "duplicate step name \"%s\"", name);
    checkArgument(
        stepNames.size() <= Limits.MAX_STEP_COUNT,
        "the plan exceeds the limit of %s steps, compensations included",
        Limits.MAX_STEP_COUNT);
  }

  private void registerReferences(RequestValues values, Predicate<String> hasValue) {
    for (ValueReference reference :
        Iterables.concat(values.getPathValuesList(), values.getBodyValuesList())) {
      checkArgument(
          hasValue.test(reference.getStepName()),
          "step \"%s\" is not an earlier signal, child, query or awaited effect",
          reference.getStepName());
      referencedStepNames.add(reference.getStepName());
    }
  }

  private void addStage(PlanStage stage) {
    stages.add(stage);
    for (PlanStep step : stage.getStepsList()) {
      if (step.getDefinition().getKind() != StepKind.STEP_KIND_SLEEP
          && step.getDefinition().getKind() != StepKind.STEP_KIND_SEND_SIGNAL
          && !step.getDetached()) {
        stepNamesWithValue.add(step.getDefinition().getName());
      }
    }
  }
}
