# The page kept the value of an overridden DITA key

- **Found by** a developer (a model), from the stated lag of the index.
- **Showed as** "50 Nm" on the page, with no `isIndexing`, after a definition with "80 Nm" had been moved in front.
- **Cause.** Only a miss rebuilt the index, and the old definition was still a hit.
- **Fix.** Any use of a key rebuilds an outdated index, and the reply says `isIndexing` until then.
- **Test.** `KeyIndexApiTest`.
- **Cost.** While anyone edits, a page with keys is read again and again, and the rebuilds take up to 2% of a core. The old value shows until the next rebuild.
