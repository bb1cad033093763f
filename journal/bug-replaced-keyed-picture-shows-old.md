# Replaced keyed picture shows old

Found by an independent formats tester (a model). A replaced DITA picture with a key still showed the old drawing.

**Cause.** The key took precedence over the `blob`.

**Fix.** A `blob` that is not the imported fallback overrides the key, and the export drops `keyref`. An image with both
`keyref` and `href` from an earlier release has no record of its fallback, so its key still wins.

**Test.** `ReuseTest.replacedPictureOverridesItsKey`.
