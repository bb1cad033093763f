# A Word cell with only a ✓ or ✗ bullet became empty

- **Found by:** an independent tester of imports and exports (a model).
- **How it showed:** A column "Allowed" lost its ticks and crosses, with no warning.
- **Cause:** The symbol of a bullet was added only before text, and a bullet without text was dropped.
- **Fix:** A bullet with a meaning is text, also alone.
- **Test:** `WordConstructsTest.bulletWithAMeaningStaysInAnEmptyParagraph`.
