# A revert mixed two versions of a word at a join that it skipped

- **Found by** a developer (a model), with more seeds of `RevertPropertiesTest`.
- **Showed as** "50Nmxen", which nobody had seen.
- **Cause.** The revert put back the splices at the join and those undone before them, but not one in the same word that it had undone later.
- **Fix.** It puts back all connected splices.
- **Test.** `RevertPropertiesTest`, seed 75692.
