# A paste changed exponents, symbols and numbering

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** 10⁴ became 104 if a class or position raised it, or if it went into a title. MathML ½ became 12, Wingdings became
  letters, lists were renumbered, and struck-out text became valid.
- **Cause:** The parser ignored those styles and attributes, and a title has no marks.
- **Fix:** It reads them. A title gets Unicode superscripts and subscripts. Plain text over an exponent stays raised. Wholly
  struck-out text is refused.
- **Test:** `web/tests/page/pasted-values.spec.ts` and `web/tests/page/imported-markup.spec.ts`.
- **Cost and limits:** A Wingdings character outside the common arrows, ticks and bullets becomes U+FFFD.
