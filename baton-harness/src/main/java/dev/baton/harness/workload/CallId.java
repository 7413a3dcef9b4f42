package dev.baton.harness.workload;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A call of the workload. It is in the request path, so it does not depend on the effect key. */
public record CallId(int taskIndex, int stepIndex) {
  /** Stands for any request that the load generator did not plan. */
  public static final CallId UNPLANNED = new CallId(-1, 0);

  private static final Pattern PATH = Pattern.compile("/trips/(\\d{1,9})/steps/(\\d{1,2})");

  public static CallId parsePath(String path) {
    Matcher matcher = PATH.matcher(path);
    return matcher.matches()
        ? new CallId(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)))
        : UNPLANNED;
  }

  public String formatPath() {
    return "/trips/" + taskIndex + "/steps/" + stepIndex;
  }
}
