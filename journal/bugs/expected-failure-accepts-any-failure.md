# An expected failure accepted any failure, and stopped at its first seed

- **Found by:** an independent reviewer (a model).
- **Symptom:** A test of an open bug stayed green if its set-up broke, if another bug replaced that one, or if all seeds but the first were fixed.
- **Cause:** JUnit Pioneer's `@ExpectedToFail` checks at most the exception's class, and has no effect on a parameterized test.
- **Fix:** `keel.testing.ExpectedToFail` requires a pattern that the exception must match, and applies to each case. A browser test asserts the wrong result before `test.fail()`.
  Seven tests had 18 seeds, of which 11 had never run; each fails with its test's symptom.
- **Test:** `ExpectedFailureInterceptorTest`.
