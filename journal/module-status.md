# The status of an edited S1000D module

## Problem

An independent tester (a model) changed 45 Nm to 95 Nm in a verified module. Every export still said "issue 003-00" and
"first verification", because the status section was ordinary content.

## Options

| Option | Verdict |
| --- | --- |
| Each edit also edits the status section | Not built. Every client would have to do it, concurrent editors would conflict over it, and an undo would have to know whether other edits remain. |
| Ask the history whether an edit touched the module | Not built. Peers hold different parts of the history, so equal versions would export different bytes. |
| Derive it from the ids in the state | Built for earlier imports. An import assigns consecutive counters, so each edit interrupts the sequence or leaves an entry. But undone typing still counts, and an import of JSON Lines renumbers an edited module, which then reads as verified. |
| Store a hash of the content at the import (`keel-digest`) | Chosen. It is a function of the visible content, so an undo restores the status, and it survives JSON Lines. |

The hash of a publication covers only the positions of its modules, so its page does not read the whole manual. Its XML export
also counts its edited modules, because a reference that names an issue must follow the new `inWork` number, or the archive could not be imported.

## Cost and limits

- A page or export that shows a module's status section reads the whole module once more. This was not timed.
- The first test of the id sequence imported and edited under one site, and found the last module edited. The id after its last node
  belonged to a later edit, which looks like a removed attribute. That errs towards "unverified", and needs an earlier release's import into a running peer.
- A JSON Lines export of an earlier import has no digest, so importing it makes its present content the baseline.
- Keel cannot verify a module. Editing the status section is an edit too.

**Test.** `S1000dModuleTest`: ten kinds of edit, with and without a digest.
