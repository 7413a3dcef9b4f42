# A suite's table did not say why a scenario had failed

**Found by** a CI run, whose failure of `short/power-loss-everywhere` could not be explained.

**How it showed.** The row had FAILED and the figures. The failures were in a temporary file, which the CI job discards.

**Cause.** `ScenarioSuite` printed only the last line of a run's output.

**Fix.** The row is followed by the failures and the first line of each example of a violation.

**Test.** `ScenarioSuiteTest`. It tests a new method, so it was not run without the fix.

**Cost.** None.
