# A paste into a listing fused numbers

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A struck-out 45 before 50 became 4550, and 10³ became 103.
- **Cause:** A listing took the clipboard's plain text.
- **Fix:** If the HTML has removed text or scripts, the listing takes the text of the parsed HTML.
- **Test:** `imported-blocks.spec.ts`.
- **Later finds:** An independent tester of the fix (a model) found that it lost outer spaces, list numbers and spanned columns; `listing-text.ts` keeps them.
  A further tester (a model) found that a lettered list got numbers. It now keeps its letters, and is pasted as a list after the listing.
