# Each revert or replacement left a listener on the replica

- **Found by** a model that read the code while it fixed another bug.
- **Showed as** nothing yet. Each such request kept one object for the life of the process, and every later edit called it.
- **Cause.** `EditSubmissionResource` registers a listener in its constructor, and three handlers created one for each request.
- **Fix.** The handlers get the instance that their routes were registered with.
- **Test.** `ReviewApiTest.plannedEditsAddNoReplicaListener`.
