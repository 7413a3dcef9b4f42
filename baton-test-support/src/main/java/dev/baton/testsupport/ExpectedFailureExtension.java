package dev.baton.testsupport;

import java.lang.reflect.Method;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    String bugId = method.getExecutable().getAnnotationsByType(ExpectedFailure.class)[0].value();
    try {
      invocation.proceed();
    } catch (AssertionError | ConditionTimeoutException e) {
      throw new TestAbortedException("Expected failure of open bug " + bugId, e);
    }
    throw new AssertionError(
        "The test of open bug " + bugId + " passed. Remove @ExpectedFailure if the bug is fixed.");
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(invocation, method, context);
  }
}
