# Races in the editor and its tests

## Problem

The browser tests failed once in continuous integration, and the log was lost. The same commit passed elsewhere. Which of the causes
below it was is not known.

## What found them

| Method | Result |
| --- | --- |
| 10 workers on 7 cores, with traces | No failure in 53 tests. Much of Chromium's CPU time went to the popups of an address bar that nobody sees. Without them, five empty windows take 1.6 s of it instead of 7.6 s. |
| Random delays of up to 400 ms on requests, replies and events | A failure in the first run: a stale outline row. |
| The three-user test with other seeds | 3 failures in 100 runs. |
| Reading each consumer of events for the first failure's pattern | The other stale views. |

Starving the processor slows the test as much as the page, so it rarely changes the order of things. Delays do.

## Causes in the editor

| Cause | Change |
| --- | --- |
| The outline ignored a rename of a row that it did not show yet, although an older reply with that row was on its way. | It compares each reply with the nodes that changed since the request. |
| The page ignored events until its first reply, and the breadcrumb applied them to the previous section. | Both read again. |
| A second link into a section that was still loading reopened the previous section. | Each navigation waits for the page. |
| Two reads of the section numbers could finish out of order. | They run in a queue. |
| The deletion banner lacked its name if the page arrived before the event. | The event updates the banner. |
| Global keys were bound only after the first frame. | They are bound with the first render. |
| A colleague was missing for up to 25 s after a short gap in the links. | [The peer asks](editor-shell.md#presence-is-sent-only-when-someone-can-see-it). |
| Keys were dropped while an arrow key had selected a "Missing" line. | They go to the preceding text. |

The four tests in `late-replies.spec.ts` fail on the code from before these changes.

## Causes in the tests

- A restarting peer bound its earlier ephemeral port, which any process could have been given meanwhile. Ports now come from below that range.
  That was the only way found in which other stages could disturb this one: they build in private copies, and these peers use no discovery.
- A layout test listed the status bar's indicators and then waited for each, although the one for a catch-up disappears.
- The three-user test compared the export's notice in a retained row with a page whose marker it had removed. It also did not see deletions by keys that had waited
  for an undo, and clicked a title that a late split could take away.

Only the notice was seen to fail; the rest were found by reading.

## Not explained

One of the three randomized failures, with seed 10, reported a missing character before the test recorded its edits. Both the dropped keys and
the unseen deletions fit it. It did not recur in 28 runs of that seed on the same code.

## Races that a delay of 400 ms exposed

One run of all browser tests with `KEEL_MAX_DELAY_MILLIS=400` failed 6 of 467. Three selected text that the page had not yet rendered, and two opened a release
before their section had loaded. The sixth aborted a picture's request, after which the editor verifies its peer again and prints no export meanwhile;
waiting for the section and the save, the first guess, did not help. A seventh test, which failed without any delay, exported a title before its save.
