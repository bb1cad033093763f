# A mark covered typing at its erased end

- **Found by** an independent tester of merges (a model).
- **Showed as** a raised "2 at 20 bar" after the last digit of an exponent was erased.
- **Cause.** The mark kept the erased key as its end, and new keys could lie before it.
- **Fix.** `MarkOperations.excludeMarkEnds` chooses new keys outside both ends.
- **Test.** `TextMarkTest.erasedEndsOfMarkCoverNoTyping`.
