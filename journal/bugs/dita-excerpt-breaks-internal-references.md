# The XML of a part of a DITA topic had dangling references

- **Found by** a developer (a model), in the import of an exported procedure.
- **Showed as** `[missing: #a/w]` for a reused warning or value that the export contained.
- **Cause.** Such a part is put into a new topic, but its references named the old one.
- **Fix.** They are written as they read, like references that leave the export.
- **Test.** `SourceScopeTest.partOfATopicKeepsItsInternalReferences`.
