# A paragraph that was moved and then joined was listed only as joined

- **Found by:** a tester (a model), as a lead.
- **Cause:** `ChangeFinder` compared the positions of visible nodes only.
- **Fix:** It lists the move too.
- **Test:** `ChangeFinderTest.moveBeforeAJoinIsListed`.
