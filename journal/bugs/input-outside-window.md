# Input acted without the rows or ancestors of the caret

- **Found by:** an independent tester of the editor (a model), and the three-user random test.
- **Symptom:** After scrolling, 55 typed over 103 gave 10355. Enter at the last loaded row did nothing, so values fused to
  "252525". A block was inserted into its own table while that followed its section off the page. Ctrl+A scrolled its own start
  out of the window.
- **Cause:** The page has the caret's node even outside its window or section, and commands ran on that node alone.
- **Fix:** `CaretWindow` loads the surroundings first, and input waits for it. If the peer does not answer, the input is refused
  with a notice. Ctrl+A does not scroll.
- **Test:** `web/tests/page/input.spec.ts`; `large-deletion.spec.ts` now presses Ctrl+A once, not twice.
