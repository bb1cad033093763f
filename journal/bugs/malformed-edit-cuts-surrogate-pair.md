# A malformed remote edit can remove half of a surrogate pair

- **Found by** `EditFuzzTest`, in a trial run with surrogate pairs in its sample history (1 of 20,000 cases).
- **Showed as** a text that differs after the state is stored and opened again.
- **Cause.** The range of a remote removal is not checked against surrogate pairs, and UTF-8 cannot store the remaining half. Local operations are checked.
- **Failed attempt.** `TextIntegrator` refused a removal that divides an intact pair. That refused the malformed edit, and none of 32,000 random histories of 0.2.0.
  But it refused a valid one, which was then written on purpose with that release: [its merge](divided-surrogate-pair.md) stores "??" for a pair while a colleague's undo restores the pair.
  An author who sees "??" deletes one or both, and a replay in another order has the pair there. The same edit is thus valid or malformed, and refusing it
  would make that manual's history unreadable. The check was dropped.
- **Fix.** The remaining half becomes "?" in memory too, so one version has one state. Removing both halves instead would make that history of 0.2.0 depend on its order.
- **Test.** `EditFuzzTest.mutatedRemovalOfASurrogatePairIsRefusedOrStoredUnchanged`.
