# Comments were cut, hidden or lost

- **Found by:** an independent tester (a model).
- **Symptom:** A long comment was cut silently, one on two steps covered only the second, and an unsaved one could not be copied. One in a shown subsection was not listed, and "@Ada" did not reach Ada Berg.
- **Cause:** The form truncated its field, and read only the caret. Only the page reported unsaved text. The list omitted subsections, and a mention needed the whole name.
- **Fix:** The first two are refused with a message. Every pending request reports its text. The list has subsections, and a first name is a mention.
- **Test:** `comment-input.spec.ts`; `CommentsApiTest.firstNameMentionsAPerson`.
- **Open:** A comment does not follow a cut and paste of its text, which inserts new characters.
