# A queue test raced with a read of the page

**Found by** CI: "after a day, a number is saved whole or not at all" (`queue.spec.ts`) killed the peer, pressed a key and
saw no request to `/edits` within 30 s.

**Cause.** The test was wrong. One loop does all I/O of a page, and sends no edit while it retries a failed read. The event
stream's first connect can request a second read just after the page appears. If the kill precedes that read, the key is
stored in the queue, and is sent only when the peer returns.

**Reproduction.** A failed read of `/pages` before the kill gave CI's error in 2 of 2 runs.

**Fix.** The test aborts the edit's request, waits for it, and then kills the peer. Its assertions are unchanged. A new test,
"a number typed during a failed read is saved whole", forces the other order and shows that nothing is lost.
