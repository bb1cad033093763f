# For one missing edit, every peer merged a thousand others again

- **Found by:** a fault run on 1,000 peers, run by a model.
- **Symptom:** They had not converged 510 s after an overload. Each had merged about 600,000 edits, and two sampled ones kept over 100 MB of compositions.
- **Cause:** A peer stored and served a composition as it came, however little of it was new.
- **Fix:** It [trims](../trimmed-compositions.md) one of which it holds half or more.
- **Tests:** `TrimmedCompositionTest`; `CompositionPropertiesTest.trimmedCompositionsEqualTheirEdits`.
