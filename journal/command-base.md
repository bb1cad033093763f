# A command carries the state at which its user began it

## Problem

A menu, dialog or drag stays open for seconds, and colleagues' edits keep arriving. Each command had its own guard, or none.
Testers (models) found four faults: Delete in a menu removed a section that had just been moved in, Split divided another chapter,
a pending move overrode a colleague's with no conflict, and a drop went to the row that had shifted under the pointer.
Reading the code gave a fifth, which a test confirmed: New section took the version of the open *page*. That lacks the sites of
nodes on other pages, so the section did not follow a sibling that a colleague had moved earlier.

## Options

Only the last was built; the others were rejected on paper.

| Version to send | Objection |
| --- | --- |
| Read when the command starts | A stopped or slow peer answers with a later state. This was the old design of Delete, which needed an extra dialog after a stall. |
| That of the outline's last window | The window is not read after text edits in collapsed rows, so a deletion would conflict with typing that is hours old. |
| The starting version, always | The outline stays live, so a destination that was split meanwhile would resolve to its last part. Freezing the outline instead fails if the browser loses `dragend`. |
| The version that the peer has announced to the tab | Chosen. |

## Design

`CommandBases` reads `GET /version` after each reset, and adds the id of each event. `beginCommand` takes that version without a
request. `Workspace.submitEdit` requires the result, and `ActionButton` and `submitCommand` pass one to every command, so one
without a base does not compile. The tab's own later edits are appended, so type-ahead conflicts with nothing.

A move sees its source at the start and its destination at the end. `includeDestination` therefore advances the version up to
the first event that changes the source, or the first reset. Commands that depend on a row's parent take it from the start,
and are refused if it has changed. A drag keeps its target until the pointer leaves that row's screen position.
A first version also kept the dragged row itself, and so ignored a drop on the row that replaced it; any movement now ends that.

The outline's own undo stacks are gone: they made the toolbar's Undo skip a move. Ctrl+Z in the outline now also undoes typing.

## Results and limits

`web/tests/shell/command-base.spec.ts` has 13 cases that failed before. The others guard against the rejected options.

- A reset during a dialog stops the version there, so the move merges as an offline one would.
- History sends its base to `POST /nodes/{id}/revert`. An unseen move becomes a conflict. An unseen change of a selected value refuses the request, because
  the plan is a difference from the present text, and so would erase that change.
- A bulk edit begins when its preview is requested. We had argued that it needs no version, as a replacement names its preview's digest. That digest has only nodes and counts,
  so 50 became 55 after a colleague had changed "Torque 50 Nm" to "Pressure 50 bar". The peer now refuses the request if the state has an unseen entry for an affected node (`PreviewBase`).
  Skipping only that node was rejected on paper: the notice's count would be wrong, and one value of a set would stay old.
- That check covers a paragraph's whole text family, so a colleague who keeps typing there delays the bulk edit. It misses a change that only removes entries, such as the undo of a first relabel.
  An edit that arrives while a revert is being planned is left to the rules of undo; a replacement compares each text again.
- The version can be ahead of the outline by its refresh interval. A move checks the row's parent for that reason.
- Each request of the shell names every site of the manual.
