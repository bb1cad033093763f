# Comparisons omitted or invented changes

- **Found by:** an independent API tester and a tester of publishing (models).
- **Symptom:** A split hid a changed reference and the move of the new part. A chapter of a deleted or new part had no change. A
  step that was moved down and up was "reordered".
- **Cause:** Marks were compared only between equal texts, a part had only `split`, only the outermost node was reported, and
  positions were compared by key.
- **Fix:** Marks are compared across the parts. A part can be `moved`. The root of the comparison is always reported. A node in
  the same parent has moved only if it has passed a sibling.
- **Test:** `ChangeFinderTest.splitHidesNoMoveOrMark`, and `ChangeListingApiTest`.
