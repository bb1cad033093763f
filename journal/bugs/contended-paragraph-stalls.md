# A contended paragraph blocked saves

- **Found by** an independent tester of busy paragraphs (a model).
- **Showed as** saves of 10 to 77 s while eight peers typed in one paragraph, or after half of a 200 KB paragraph had been replaced offline.
- **Cause.** With an event stream open, each remote edit repeated the whole text merge on the thread that saves, for up to 32 KiB of edits at a time.
  A long disputed text was also one cell, one step and one tombstone for each word.
- **Fix.** `EventBudget` bounds the merges of one group of edits; the rest is merged at once and reported as one reset. The middle of a long piece is one cell.
  Exchanging three stored merges of a 60 KB paragraph among four documents went from 10.5 s to 1.2 s by the second change alone (single runs, busy machine).
  That alone left saves of 7 s on twelve peers. A round of merging now also ends between two links, and removing an entry no longer scans the thousands of its node.
- **Measured** once each, on a machine with a load of 45 to 85 on 32 cores: twelve peers typing for five minutes at up to 30 edits/s each. In three paragraphs,
  the slowest save took 1.6 s and all ended identical. In one paragraph, saves took over 5 s, and the peers had not caught up 60 s later: open sides still
  grow without bound.
- **Test.** `ContendedTextTest`, which counts events and bytes.
- **Cost.** A client of the event stream gets a reset when a contended paragraph has a backlog.
- **Open.** Unresolved sides still grow. Each is a different text that must stay listed until someone resolves it, so no bound is possible: keeping only the latest 64
  passed `entryCountOfAContendedParagraphIsBounded`, and lost text in 13 of 500 `hot_paragraph` histories. In a throwaway simulation of twelve typists with a lag
  of up to 200 edits, one edit with its delivery and a read took 5.1 ms at 962 entries of sides and 7.8 ms at 2,745 (one run, busy machine).
