# A whole state ended a peer with a heap of 256 MB

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** A hull imported the 7 MB exchange file of a laptop that had no history. Saves took up to 41 s, and the peer exited with `OutOfMemoryError`.
- **Cause:** A whole state is one block, and a block's steps are all objects at once: 400,000 nodes, of which the hull lacked one. A link, a salvage file and a replay of the log use the same merge.
- **Fix:** The receiver transforms each node as it is decoded, and keeps only the remaining steps, as bytes. `CombiningDecoder` then divides those into blocks. They are merged into a fork, so no partial state is shown.
  That needs nothing from the writer, so it also covers files of 0.4.0. The text of a composition is now coded in segments of about 4 MB, which bounds the writer too.
- **Rejected:** Blocks that the writer forms would not help a file of 0.4.0. Installing the writer's checkpoint, as a join does, fails if the importer holds other edits only as state. Both were reasoned, not built.
- **Tests:** `StateMergeTest` counts the nodes of each block at two sizes; `CompositionPropertiesTest.stateThatItsReceiverDividesEqualsItsEdits`; `TextCoderTest.longTextIsDividedIntoSegments`.
- **Cost:** 1 to 4 bytes in each composition that has text.

Single runs of real peers on a shared, overloaded machine, with generated manuals. Each import ended with the writer's tree hash.

| Case | Without text segments | With them |
| --- | --- | --- |
| 400,000 nodes, import | 96 MB suffice | 64 MB suffice |
| The same, written | 128 MB suffice | 96 MB suffice |
| The importer lacks all 400,000 nodes | 128 MB suffice | 256 MB suffice; less was not tried |
| A file of 0.4.0, import | 256 MB suffice, 96 do not | It has no segments |
| 1,600,000 nodes, import | 256 MB suffice | 256 MB suffice |
| The same, written | `OutOfMemoryError` at 256 MB | 256 MB suffice |

**What still grows:** the compressed state, which is one record of the file and of the log, and the records of the nodes that the importer lacks. The columns of a file of 0.4.0 are decompressed whole.
