# A choice erased the first word of a joined paragraph

- **Found by** a developer (a model), in a history of the intention checker.
- **Symptom.** "Set 50." had a conflict at its end, and "Never open it." was joined to it. A choice of the hidden side gave "Set 60. open it."
- **Cause.** The range of a conflict extends to whole words, so it took the word that the join had fused with it. The stored side lacked that word.
- **Fix.** A side is listed with that word and a space, if the word is unchanged since the join (`JoinedWords`).
- **Failed attempt.** Adding the word also after a change listed words that nobody wrote, in 41 of 10,000 histories. A changed word therefore belongs to the shown side alone.
- **Test.** `ColleagueTextTest.choiceKeepsAWordThatALaterJoinPutBesideItsRange`.
