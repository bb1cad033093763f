# Replace skips conditional value

Found by an independent tester of the editor (a model). Replacing "50 Nm" skipped "50 [product: tanker] Nm", and
likewise text with a trademark or generated quotation marks. This was a regression of the fix that separates a
quantity from its tolerance.

**Cause.** `PrintedReplacement` allowed no match across any generated words.

**Fix.** Generated words still end a word, but exclude a match only if it would read the characters on both sides as
one word or number, such as 304 for "30 ±4".

**Test.** `PrintedTextApiTest.replacementMatchesAcrossGeneratedWords`.
