import Keel.Theorems.Composition
import Keel.Theorems.Intent
import Keel.Theorems.Text
import Keel.Theorems.Transformation
import Keel.Theorems.Tree

/-!
# The theorems

`IsManualHistory root history` says that each edit is an allowed one on some causal log of earlier
edits. `IsLog history log` says that a peer received some of them in a causal order. Nothing bounds
the number of nodes, sites or edits.
-/
