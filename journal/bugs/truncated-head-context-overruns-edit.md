# An edit that ended inside a head's context was not refused as malformed

- **Found by:** `EditFuzzTest`, after long contexts had become columns.
- **Cause:** The decoder looked at the byte after the count without checking that one remained, and threw `ArrayIndexOutOfBoundsException`.
- **Fix:** It checks first, so the ordinary read reports the truncation.
- **Test:** `EditFuzzTest`.
