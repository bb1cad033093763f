# A key of a file showed another topic's value

- **Found by** an independent tester (a model), in a review of `cf6335e6`.
- **Showed as** the winch's "900 Nm" for `conkeyref="d/torque"`, after the pump's "50 Nm" in the same file was deleted.
- **Cause.** If the file's root was `<dita>` or deleted, `Targets` had no topic id and searched the whole file.
- **Fix.** The key names the topic that was first at the import. If that is unknown, the reference reads `[missing: …]`.
  A fragment `#i/i` no longer searches the whole file either.
- **Test.** `SourceScopeTest.keyOfACompositeFile…`, `keyOfADeletedRootTopic…`.
- **Cost.** Such a key no longer finds an element of a later topic of a `<dita>` file.
