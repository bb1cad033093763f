# A laptop's new parent repeated its upload of history

- **Found by:** `DeliveryTest.offlineEditsAreUploadedAboutOnce`, after an unrelated change had altered its random choices.
- **Symptom:** With round trips of 50 ms on all links, a laptop uploaded 1.5 times the bytes of its offline edits.
- **Cause:** It took a slightly cheaper parent as soon as that link was 10 s old. The history was still spreading from its first parent, so the second asked for it too.
- **Fix:** On a slow link, a small gain waits until 10 s after the last transfer, as a better far route already did.
- **Test:** That one. Of 48 seeds and phases, one still exceeds its bound, with 1.78 times; one did before these changes too, with 1.39. Their cause was not examined.
