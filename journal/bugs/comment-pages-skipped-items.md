# Pages of comments and approval requests skipped items

- **Found by:** an independent tester (a model).
- **Symptom:** Closing an item on one page hid the first item of the next.
- **Cause:** The cursor was an offset.
- **Fix:** It is the sort key of the last item.
- **Test:** `CommentsApiTest.resolutionBetweenTwoPagesSkipsNoThread`.
