# The editor's shell

## The outline holds no copy of the tree

The outline must show any of 400,000 nodes, numbered, while 50 moves a second arrive. A copy in the
browser would need the whole manual at the start and after every reset. Instead the browser sends
its expanded nodes and gets 300 rows back; after a structural event it asks again, at most three
times a second, anchored on the first visible row. Opening took a median of 296 ms and 414 ms in two
runs under the usual load. The copy was not built.

A window is computed on the event loop, because that is cheaper than a snapshot. After 1,500 reads
it starts again on a worker, so a wide node cannot delay saves.

A test with 20,000 sibling sections hung for over 30 s. Two guesses blamed races in the browser's
selection and scrolling; both were fixed, and the test still hung. A log of the requests
showed that the peer was not answering. Numbering looked up each sibling, and on a snapshot each
lookup decoded the parent with its 20,000 child ids. Numbering now walks the children once, and a
snapshot reuses the last parent. The two changes were not timed separately.

## Presence is sent only when someone can see it

A broadcast reaches every peer over every link. With 300 users, four cursor updates a second would
be 1,200 messages a second, more than the edits. So an editor announces its section when that
changes and every 25 s, and its cursor only while another editor shows the same, the parent or a
child section. The browser polls for presence instead of holding a second stream, because it allows
six connections to one host over all tabs. These rates are calculated, not measured.

An announcement is lost if a peer has no link at that moment, so a returning laptop saw most colleagues only after up to 25 s.
A peer that has been without links now broadcasts a query once an editor reads its list. Every peer then repeats its own entries,
at most once in 3 s, so that laptops which return together share one answer.

## The offline summary comes from the log

The peer copies its version when it starts or loses its last link, and again when it has caught up.
The summary is read from the stored edits between the two, on request. Collecting events in the tab
would miss the usual case, in which the laptop was shut, and a bulk catch-up sends no events at all.
A partition in which the peer keeps some links is not counted as offline.

## The editor is built apart from the JVM code

Putting it in the peer's jar would make every change to either half pay for both builds: about 8 s
for the editor and 25 s for the JVM with its ahead-of-time cache. `bin/keel` keeps two fingerprints
and passes the editor's directory in the environment. Without Node.js it warns, and the peer still
replicates and serves the API.
