# A subscript fused with its number in plain text

- **Found by:** an independent tester (a model).
- **Symptom:** “Bore 25₀⁺⁰·²” read “Bore 250^+0.2” in contents, references, PDF titles and change bars; 10ⁿ read “10n”.
- **Cause:** Only a superscript between two stored digits got a separator.
- **Fix:** `ScriptSeparator` decides from the printed characters, for both kinds and both ends of a script. An approval hashes this text, although the page of the node itself is unchanged, so the hash with the former separators also counts. A section whose reference printed the fused number loses its approval in the draft. A release of format 4 keeps its words.
- **Test:** `ReferenceTextTest.scriptExtendsNoNumberInAReference`, `SectionContentTest.approvalOfFormatFourCoversASubscriptButNoFusedReference`.
