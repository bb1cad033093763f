# An invalid byte of an entity file was imported

- **Found by** a developer (a model), from the code.
- **Showed as** U+FFFD in the manual, without an error. A legacy file that named that character was refused.
- **Cause.** Only the encoding of the main file decided whether U+FFFD was an error.
- **Fix.** At a U+FFFD, each opened file is decoded strictly in its own declared encoding.
- **Test.** `ImportCompletenessTest.invalidByteOfAnEntityInALegacyEncodingIsRefused`,
  `replacementCharacterThatALegacyFileNamesIsKept`.
