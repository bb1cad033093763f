# An edit that only a since revoked laptop has confirmed does not count as unsent

- **Found by:** reading the code (a model), then shown on real peers.
- **Symptom:** `keel status` said 0 unsent edits, although the only other copy of an edit was on the lost laptop.
- **Cause:** A confirmation does not record who gave it, and was kept for good.
- **Fix:** Each new revocation discards all confirmations, and asks the neighbours for new ones at once. Recording the confirmer would need a counter for each site and device.
- **Cost:** A peer without a link counts all its device's edits until its next one, also those that an offline colleague has.
- **Left:** A picture that only the revoked device had fetched is not counted again; the edit that names it is. A kill between the saves of `access` and `peers` keeps the confirmations.
- **Test:** `RevocationTest.editThatOnlyARevokedDeviceHasConfirmedIsUnsentAgain`, and `ConfirmationTest`.
