package keel.testing;

import static keel.testing.ExpectedFailureInterceptor.requireSymptom;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;
import org.opentest4j.TestAbortedException;

class ExpectedFailureInterceptorTest {
  private static final String SYMPTOM = "but was: 40";

  @Test
  void failureWithTheSymptomAbortsTheTest() {
    assertThatThrownBy(() -> requireSymptom(failWith(new AssertionError("but was:\n 40")), SYMPTOM))
        .isInstanceOf(TestAbortedException.class)
        .hasMessageStartingWith("Expected failure: ");
  }

  @Test
  void otherFailureFailsTheTest() {
    AssertionError failure = new AssertionError("but was: 55");

    assertThatThrownBy(() -> requireSymptom(failWith(failure), SYMPTOM))
        .isInstanceOf(AssertionError.class)
        .hasCause(failure);
  }

  @Test
  void passFailsTheTest() {
    assertThatThrownBy(() -> requireSymptom(() -> null, SYMPTOM))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("passes");
  }

  @Test
  void failedAssumptionIsNoExpectedFailure() {
    TestAbortedException failedAssumption = new TestAbortedException(SYMPTOM);

    assertThatThrownBy(() -> requireSymptom(failWith(failedAssumption), SYMPTOM))
        .isSameAs(failedAssumption);
  }

  private static Invocation<Void> failWith(Throwable failure) {
    return () -> {
      throw failure;
    };
  }
}
