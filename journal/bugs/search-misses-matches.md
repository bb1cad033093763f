# Search ended early, and missed phrases and new titles

- **Found by:** an independent API tester and a tester of the outline (models).
- **Symptom:** 50 of 301 hits had `hasMore` false. No phrase matched two spaces. The first search after a rename missed a
  generated title.
- **Cause:** A section and its title node were counted twice and then merged. Stored text was matched without collapsing spaces.
  The index was rebuilt after the reply.
- **Fix:** The scan repeats until it has enough distinct hits. A space matches a run of spaces. A manual of up to 30,000 nodes
  rebuilds the index first.
- **Test:** `PrintedTextApiTest`. The oracle of `StoredSearchTest` required the fault; its space now matches one or more, and it still requires
  the exact set of hits.
- **Cost and remainder:** In a larger manual, the index of generated words can still lag, as documented.
