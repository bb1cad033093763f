# JSONL import breaks references

Found by an independent formats tester (a model). After an import of JSON Lines, each cross-reference made in Keel read
"[missing reference]".

**Cause.** Nodes got new ids, and `keel-target` kept the old ones.

**Fix.** The target gets a `keel-alias`, which the reference names.

**Test.** `SourceScopeTest.jsonLinesKeepCrossReferences`.
