# A reference to an element with the id of its topic showed the whole topic

- **Found by** an independent tester of the fixes (a model).
- **Showed as** the whole topic for `conref="#a/a"`.
- **Cause.** The topic and the element had one key in `TargetIndex`.
- **Fix.** Topics have keys of their own.
- **Test.** `SourceScopeTest.referenceFindsAnElementThatHasTheIdOfItsTopic`, `referenceFindsATopicThatFollows…`.
- **Cost.** A link to `#a/a` or `key/a` that means the topic, which DITA forbids, reads `[missing: …]`.
