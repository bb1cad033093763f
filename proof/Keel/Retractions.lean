import Keel.Entry

/-!
# Which values of a label or attribute are shown

Mirrors `keel.core.state.Retractions`. The `reference` of a retraction is the origin of a value, or
the id of another retraction. In the second case it is a *link* if it has the next id, which says
that another value replaced the retracted one. With any other id it is a *revocation*.
-/

namespace Keel

def Entry.isLink (e : Entry) : Bool :=
  e.id = { e.reference with counter := e.reference.counter + 1 }

/-- No revocation of `entry` is in effect. A revocation is causally later than the entry that it
names, so the length of `retractions` is a sufficient `depth`. -/
def isRetractionInEffect (retractions : List Entry) : (depth : Nat) → (entry : Entry) → Bool
  | 0, _ => true
  | depth + 1, entry => !retractions.any fun other =>
    other.reference = entry.id && !other.isLink && isRetractionInEffect retractions depth other

def listHidingRetractions (retractions : List Entry) (value : Entry) : List Entry :=
  retractions.filter fun retraction => retraction.reference = value.reference &&
    isRetractionInEffect retractions retractions.length retraction

/-- `value` is retracted, and each of its retractions in effect has a link. -/
def isOnlyReplaced (retractions : List Entry) (value : Entry) : Bool :=
  let effective := listHidingRetractions retractions value
  !effective.isEmpty && effective.all fun retraction =>
    retractions.any fun other => other.reference = retraction.id && other.isLink

/-- Shows the retracted values of a name too, if they have all replaced each other. -/
def listShownValues (values retractions : List Entry) : List Entry :=
  values.filter fun value => (listHidingRetractions retractions value).isEmpty ||
    (values.filter (·.name = value.name)).all (isOnlyReplaced retractions)

end Keel
