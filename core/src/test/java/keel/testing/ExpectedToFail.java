package keel.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of an open bug. The test is reported as skipped if it fails with {@link #symptom},
 * and fails if it passes or fails in another way. Each case of a parameterized test must fail.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureInterceptor.class)
public @interface ExpectedToFail {
  /** The cause of the bug, or its file in the journal. */
  String value() default "";

  /**
   * A regular expression that must be found in the exception's {@code toString()}, in which each
   * run of white space counts as one space.
   */
  String symptom();
}
