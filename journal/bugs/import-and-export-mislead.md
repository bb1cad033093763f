# Imports and exports that misled without a message

All were found by independent testers (models). The tests are `S1000dModuleTest`, `ImportCompletenessTest`, `ReferenceTextTest` and `ApplicabilityTest`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A module that was exported alone lacked its warning. | A `warningRef` counted as exported, although its repository was not. | The step gets the text. The `warningRef` stays, because its parent admits no paragraph. |
| A stale copy of a module, or its German version, was imported. | The catalog took the first of equal candidates. | Language, country, then issue. A tie between different files is an error; equal bytes are not. |
| An unedited list got a new `para`. | The import did not flag a list outside the known text containers. | It does, as for other vocabularies. `copyrightPara` is now known, for earlier imports. |
| A reference read "at least 125…". | A summary, like a search excerpt, ended after a fixed count. | `Excerpts` ends at a space that no digit precedes within 8 characters, so a unit or range stays whole too. |
| Only colour marked a deleted target. | The words came from the deleted node. | The presenter adds the words, so the page, search and every export have them. |
| A printed topic in an unread format vanished. | It was taken for a link. | A warning, and its name in the manual. An error would refuse ordinary maps that list a PDF. |
| An id with a trailing space was missing. | Only a DTD makes a parser normalize it, and standard DTDs are not read. | The reader normalizes the standard id attributes. |
| Byte 0x96 in ISO-8859-1 fused "10–15". | It is a valid control character there. | An error with the line. Reading it as windows-1252 would be a guess, and wrong for UTF-8. |
| `--allow-missing` refused a missing file of entities. | The first use of an entity failed the parser. | Each use becomes a gap. |
| A procedure lacked its chapter's warning, or an `important` note. | The search began at the nearest section. | It begins at the root, and still skips other sections. A whole section gets none, because a topic or module must stay the root of its file. |
