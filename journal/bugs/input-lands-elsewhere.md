# Keys, clicks and pastes changed other text than their user meant

Found by independent testers and a code review (models). The tests are `caret`, `default-title`, `pasted-values` and `outdent` in `web/tests/page`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| End did nothing beside a colleague's caret: 120 became 65120. | The caret was an uneditable widget, and ProseMirror put the selection before it. | It is drawn on the adjacent character. Only an empty line has a widget. |
| The first click in a similar section was lost. | ProseMirror does not write an unchanged selection to the DOM, whose own was at the end of the new page. | A click is always written and adopted. |
| The caret jumped in a listing with CR. | The DOM parser normalizes CR, which then counted as typing. | The view has no CR: it is a word joiner before LF, and otherwise LF. |
| `removeFormat` deleted the selection. | Every unexpected transaction counted as a deletion. | Only one that removes exactly the selected text does. Any other renders the model again. |
| The first key replaced the title of a DITA `topichead`. | The `navtitle` was generated text in an empty label. | The page edits a default title as the label. |
| `1<br>1/2` was pasted as "1 1/2". | A `br` became a space. | Each line is a paragraph. A caption has only one line, so it gets "; ". |
| An outdented substep left its step's condition silently. | Keel cannot know whether that is meant. | A notice says so. |

## Wrong guesses

- The absolutely positioned name was suspected of stopping End. Five variants of the widget in a plain `contenteditable` never showed that fault.
- Putting the selection after the widget fixed End, but broke Left and Home at the end of a line: 2 of 20 key sequences in a listing, and 4 of 20 in wrapped text.
- Classifying transactions was not enough: a formatting command over two paragraphs still deleted the selection, because ProseMirror
  invents a Backspace for a change that resembles a join. Such keys are ignored after a formatting `input` event.
- Copying the step's condition to an outdented substep was tried a [second time](items-lose-list-condition.md), and again made Tab and Shift+Tab add a condition.

## Limits

F2 in the outline still refers to the page for a default title. A copy of such a section stores the title as its label.
