# The editor when something else fails

| Fault | Cause | Choice, and what we rejected |
| --- | --- | --- |
| Saving stopped with six tabs. | Each tab's event stream took one of the browser's six connections. | The tab that holds a Web Lock reads the stream and relays it. HTTP/2 needs TLS in browsers. Closing the streams of hidden tabs fails with six windows, so it is only the fallback where locks are absent. |
| Typing was lost after `keel restore`. | The queue's key held the device id, which a restore replaces. | Any queue of the same manual is adopted. The backup may lack the text that the queue refers to, so sending waits for the catch-up, or 5 s without a link. |
| A rename was lost at a reload. | The outline retried from memory. | It uses the page's stored queue. A second stored queue would have no order with the first. |
| A frozen peer looked healthy. | Its connections stay open. | A status request that takes 4 s counts as no answer. The request is not aborted, so its reply ends the warning at once. |
| A revoked laptop showed only "no other computer". | Refusals went to the log. | `/status` has the last refusal received since an admission. Refusals that this peer sends must not count, or everyone who dials the revoked laptop would be told that they are revoked. |
| "Work offline" ended silently. | It ends at a restart by design. | The browser remembers the process that was offline. A plain flag would race with other tabs' polls. |
| Printing gave one sheet. | The page scrolls inside a fixed box, and loads long tables by the screen. | A print style sheet, and the HTML export where the page is partial. `beforeprint` cannot wait, so that one request is synchronous. |
