# Reused warning loses scoped key

Found by an independent tester of the editor (a model). A warning that a topic reused from a library printed
"Isolate [missing: volt] first." With two key scopes, the 440 V crane printed the lamp's 24 V. The first case was a
regression of the support for key scopes.

**Cause.** Keys in reused content were resolved in the key scope of the library.

**Fix.** `Presenter.enterReuse` returns a presenter that resolves keys in the scope of the outermost content
reference. HTML, the editor's page, XML, preceding warnings and change bars use it. The title of a printed link target
and the text of a key definition keep their own scope.

**Cost.** A content reference that was moved to another key scope is exported as its text, because DITA would resolve
its keys at the new position.

**Remainder, by reading.** The library itself is shown and searched in its own key scope, where a key can be missing.
A change bar inside reused content follows the library's scope; the bar of the reference follows the reference's.

**Test.** `ReusedKeyScopeTest`.
