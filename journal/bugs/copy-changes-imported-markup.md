# A copy lost or took over the meaning of imported markup

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** A copied title lost its exponent, a copied phrase took over its original's reuses, a reused cell was pasted empty,
  a reference named the original's step, and subsections shown as links were omitted silently.
- **Cause:** The copy skipped hidden nodes, kept the ids of marks, and knew neither reuse nor references.
- **Fix:** It takes the title's node and a reused cell's text, drops ids unless it is a cut, redirects references within it, and
  reports omitted subsections.
- **Test:** `web/tests/page/imported-markup.spec.ts` and `web/tests/shell/panels.spec.ts`.
