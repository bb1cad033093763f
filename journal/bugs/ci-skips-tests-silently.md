# CI skipped tests silently

- **Found by:** an independent reviewer (a model).
- **Symptom:** Without a program, a schema, a privilege or the corpus, CI passed and said nothing. It did not install `nft`, so on a new machine
  `SiteLinksTest` would be skipped, and the fault runs would have no packet loss.
- **Cause:** Maven counts those skips together with the expected failures.
- **Fix:** `.ci/check-skipped-tests` fails the stage for any other skip than an expected failure, the comparison that the stage `proofs` runs, or a test of the corpus.
  The summary counts the last kind. CI installs `nft`.
- **Test:** The script failed on the reports of an earlier run, and listed the skips whose reason it did not know.
