# HTML loads picture outside source

Found by an independent formats tester (a model). The HTML export loaded a picture from the reader's disk.

**Cause.** A picture that was not stored kept its path as `src`.

**Fix.** It shows its name, and the page allows only `data:` images.

**Test.** `SourceResolutionTest.pictureThatIsNotStoredShowsOnlyItsName`.
