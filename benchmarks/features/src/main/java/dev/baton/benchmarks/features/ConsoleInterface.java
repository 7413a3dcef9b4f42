package dev.baton.benchmarks.features;

import java.util.Map;

/** Uses the first server's console. An operation ends when its result is laid out on the page. */
final class ConsoleInterface implements UserInterface.Operator {
  private final Browser browser;

  ConsoleInterface(Browser browser, LocalCluster cluster) throws Exception {
    this.browser = browser;
    browser.openPage(cluster.getServerUrls().getFirst());
    browser.callFunction("signIn", cluster.readToken("operator"));
  }

  @Override
  public String getName() {
    return "console";
  }

  @Override
  public Map<String, TaskRead> getTaskReads() {
    return Map.of(
        "Status and events",
        (taskId, stepCount) -> browser.callFunction("readTask", taskId, stepCount));
  }

  @Override
  public void cancelTask(String taskId) throws Exception {
    browser.callFunction("cancelTask", taskId);
  }

  @Override
  public void listTasks(String filterName, String filterValue, int expectedCount) throws Exception {
    browser.callFunction("listTasks", Map.of(filterName, filterValue), expectedCount);
  }

  @Override
  public void listEffects(int expectedCount) throws Exception {
    browser.callFunction("listEffects", expectedCount);
  }

  @Override
  public void resolveListedEffects() throws Exception {
    browser.callFunction("resolveListedEffects");
  }
}
