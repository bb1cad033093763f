package keel.testing;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedToFail}. */
final class ExpectedFailureInterceptor implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context) {
    requireSymptom(
        invocation, method.getExecutable().getAnnotation(ExpectedToFail.class).symptom());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context) {
    interceptTestMethod(invocation, method, context);
  }

  /** Aborts the test if {@code invocation} fails with {@code symptom}, and fails it otherwise. */
  static void requireSymptom(Invocation<Void> invocation, String symptom) {
    try {
      invocation.proceed();
    } catch (TestAbortedException failedAssumption) {
      throw failedAssumption;
    } catch (Throwable failure) {
      String description = failure.toString().replaceAll("\\s+", " ");
      if (!Pattern.compile(symptom).matcher(description).find()) {
        throw new AssertionError("The failure does not match the symptom " + symptom, failure);
      }
      // .ci/check-skipped-tests recognizes this prefix.
      throw new TestAbortedException("Expected failure: " + description, failure);
    }
    throw new AssertionError("The test passes; remove @ExpectedToFail and its known issue");
  }
}
