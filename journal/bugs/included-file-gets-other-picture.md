# Included file gets other picture

Found by an independent formats tester (a model). An included chapter showed the picture with the same path beside the
book.

**Cause.** The importer asked the outer reader for the current file, and ignored `xml:base`.

**Fix.** The reader that parses a picture element records its location.

**Test.** `SourceResolutionTest.picturePathIsRelativeToItsOwnFile`.
