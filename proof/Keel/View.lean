import Keel.ContentDifference
import Keel.Deletions

/-!
# What a user sees

Mirrors `keel.core.tree.NodeViews`, `NodeText`, `Joins` and `TextSlice`. These are definitions only:
what the theorems need is that the view is a function of the state.
-/

namespace Keel

structure View extends Tree where
  getContent : Id → NodeContent

/-- The marks on `text` as (from, to, value), outer ones first. Equal marks of two sites are one. -/
def listMarks (marks : List Entry) (text : List (Key × Int)) : List (Nat × Nat × List Int) :=
  let ranges := marks.map fun mark =>
    ((text.countP (·.1 < mark.key), text.countP (·.1 ≤ mark.name), mark.value), mark.id.site)
  let shown := ranges.filter fun (range, site) => range.1 < range.2.1 ∧ ranges.lookup range = site
  (shown.map (·.1)).mergeSort fun a b => a.1 < b.1 ∨ a.1 = b.1 ∧ b.2.1 ≤ a.2.1

def getTextFamily (s : State) (node : Id) : Id :=
  ((s.find? fun e => e.node = node ∧ e.kind = .initial).map (·.textFamily)).getD node

def listTextMembers (s : State) (family : Id) : List Id :=
  family :: (s.filter fun e => e.node = family ∧ e.kind = .textBoundary).map (·.reference)

def findNextMember (s : State) (member : Id) : Option Id :=
  ((listTextMembers s (getTextFamily s member)).dropWhile (· ≠ member))[1]?

/-- The join in effect: the last one, if the member is deleted by joins alone. -/
def findJoin (s : State) (forest : Forest) (visibleNodes : List Id) (member : Id) : Option Entry :=
  let family := getTextFamily s member
  let markers := s.filter fun e => e.kind = .delete ∧ e.node = member
  let joins := s.filter fun e =>
    e.kind = .join ∧ e.node = family ∧ e.reference = member ∧ markers.any (·.id = e.moveId)
  if member ∉ visibleNodes ∧ markers.all (fun marker => joins.any (·.moveId = marker.id)) ∧
    isObserved s forest markers member then joins.getLast? else none

/-- The joins in effect, in the order of their members' positions. -/
def listJoins (s : State) (tree : Tree) : List Entry :=
  let forest := resolveForest s
  let getKey (join : Entry) := (forest.findPlacement join.reference).elim [] (·.key)
  (((listKind s .join).map (·.reference)).eraseDups.filterMap
    (findJoin s forest tree.nodes)).mergeSort fun a b => getKey a ≤ getKey b

/-- `member`, and then in preorder the nodes that are joined to it, other than `host`. -/
def listSegments (s : State) (joins : List Entry) (host : Id) : (depth : Nat) → Id → List Id
  | 0, member => [member]
  | depth + 1, member =>
    member :: (joins.filter fun join => join.reference ≠ host ∧
      join.textFamily = getTextFamily s member ∧ join.family = findNextMember s member).flatMap
        (listSegments s joins host depth ·.reference)

/-- The text and marks of adjacent members of one family. The keys get the prefix `index`. -/
def getSlice (s : State) (members : List Id) (index : Nat) :
    List (Key × Int) × List (Nat × Nat × List Int) :=
  let family := getTextFamily s (members.headD default)
  let entries := s.filter (·.node = family)
  let boundaries := listKind entries .textBoundary
  -- A key is shown once, however many copies it has.
  let text := (((listKind entries .character).filter
    (findOwner boundaries family ·.key ∈ members)).map fun e => (e.key, e.value.headD 0)).eraseReps
  (text.map fun (key, value) => ((index : Int) :: family.encode ++ key, value),
    listMarks (listKind entries .mark) text)

def getContent (s : State) (liveNodes : List Id) (joins : List Entry) (node : Id) : NodeContent :=
  let entries := s.filter (·.node = node)
  let groups := (listSegments s joins node joins.length node).splitBy (findNextMember s · = some ·)
  let (text, marks) := (groups.mapIdx fun index members => getSlice s members index).foldl
    (fun (text, marks) (moreText, moreMarks) => (text ++ moreText, marks ++ moreMarks.map
      fun (start, stop, value) => (text.length + start, text.length + stop, value)))
    (([], []) : List (Key × Int) × List (Nat × Nat × List Int))
  { text
    fields := [(.state, [if node ∈ liveNodes then 1 else 0]),
      (.label, ((listKind entries .label).head?.map (·.value)).getD []),
      (.marks, marks.flatMap fun (start, stop, value) => (start : Int) :: (stop : Int) :: value)] ++
      (listKind entries .attribute).map fun e => (.attribute e.name, e.value) }

/-- The manual, with its sibling order and content. -/
def resolveView (s : State) : View :=
  let liveNodes := listLiveNodes s
  let joins := listJoins s (resolveVisibleTree s)
  { resolveVisibleTree s with getContent := getContent s liveNodes joins }

end Keel
