# A delayed picture replacement overwrote a colleague's

- **Found by:** a developer (a model), by reading; then reproduced in the browser.
- **Symptom:** The other picture was gone, with no conflict.
- **Cause:** `setAttribute` replaced every value that the peer had.
- **Fix:** It takes `previous`, as `relabel` does. The editor names the picture that was shown when Replace was pressed.
- **Test:** `pictures.spec.ts`, "a delayed replacement of a picture conflicts …".
- **Cost and limits:** Replacing a disputed picture leaves the hidden side as a conflict.
