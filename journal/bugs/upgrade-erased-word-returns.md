# A word that was typed on 0.1.0 returned after its deletion

- **Found by** an independent tester of the operator's tools (a model).
- **Showed:** "do open" became "do not open" again, with no conflict. The upgrade under load had shown the same.
- **Cause:** an author's new head reused the context of their previous one. Text of format 1 arrives without a head, so the context did not cover it.
- **Fix:** the context is read again if the text has a word change, or if the edit removes another site's characters.
- **Test:** `FormatOneEditsTest.erasedWordOfFormatOneStaysErased`.
- **Cost:** not measured; such a deletion reads the entries of its paragraph.
