import Keel.ContentDifference
import Keel.Deletions
import Keel.Paragraphs
import Keel.Retractions

/-!
# What a user sees

Mirrors `keel.core.paragraph.NodeViews`, `NodeText`, `Joins` and `TextSlice`. The view is a function of
the state and of a `policy`, which proposes a text for each paragraph (see `Keel.TextMerger`).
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

def listTextMembers (s : State) (family : Id) : List Id :=
  family ::
    ((s.filter fun e => e.node = family ∧ e.kind = .textBoundary).map (·.reference)).eraseReps

def findNextMember (s : State) (member : Id) : Option Id :=
  ((listTextMembers s (getTextFamily s member)).dropWhile (· ≠ member))[1]?

/-- The joins in effect, in the order of their members' positions. -/
def listJoins (s : State) (tree : Tree) : List Entry :=
  let forest := resolveForest s
  let getKey (join : Entry) := (forest.findPlacement join.reference).elim [] (·.key)
  (((listKind s .join).map (·.reference)).eraseDups.filterMap
    (findJoin s (listEffective s) forest tree.nodes)).mergeSort fun a b => getKey a ≤ getKey b

/-- `member`, and then in preorder the nodes that are joined to it, other than `host`. -/
def listSegments (s : State) (joins : List Entry) (host : Id) : (depth : Nat) → Id → List Id
  | 0, member => [member]
  | depth + 1, member =>
    member :: (joins.filter fun join => join.reference ≠ host ∧
      join.textFamily = getTextFamily s member ∧ join.family = findNextMember s member ∧
      member ∈ listTextMembers s join.textFamily).flatMap
        (listSegments s joins host depth ·.reference)

/-- The text and marks of adjacent members of one family. The keys get the prefix `index`. -/
def getSlice (policy : Id → Text) (s : State) (members : List Id) (index : Nat) :
    Text × List (Nat × Nat × List Int) :=
  let family := getTextFamily s (members.headD default)
  let entries := s.filter (·.node = family)
  let text := members.flatMap fun member => resolveText s member (policy member)
  (text.map fun (key, value) => ((index : Int) :: family.encode ++ key, value),
    listMarks (listKind entries .mark) text)

def getContent (policy : Id → Text) (s : State) (liveNodes : List Id) (joins : List Entry)
    (node : Id) : NodeContent :=
  let own := selectNode s node
  let listValues (kind : EntryKind) := listShownValues (listKind own kind) (listKind own .retraction)
  let groups := (listSegments s joins node joins.length node).splitBy (findNextMember s · = some ·)
  let (text, marks) := (groups.mapIdx fun index members => getSlice policy s members index).foldl
    (fun (text, marks) (moreText, moreMarks) => (text ++ moreText, marks ++ moreMarks.map
      fun (start, stop, value) => (text.length + start, text.length + stop, value)))
    (([], []) : List (Key × Int) × List (Nat × Nat × List Int))
  { text
    fields := [(.state, [if node ∈ liveNodes then 1 else 0]),
      (.label, ((listValues .label).head?.map (·.value)).getD []),
      (.marks, marks.flatMap fun (start, stop, value) => (start : Int) :: (stop : Int) :: value)] ++
      (listValues .attribute).map fun e => (.attribute e.name, e.value) }

/-- The manual, with its sibling order and content. -/
def resolveView (policy : Id → Text) (s : State) : View :=
  let liveNodes := listLiveNodes s
  let joins := listJoins s (resolveVisibleTree s)
  { resolveVisibleTree s with getContent := getContent policy s liveNodes joins }

def View.getText (view : View) (node : Id) : List Int := (view.getContent node).toClient.text

theorem flatten_splitBy {α} (test : α → α → Bool) (list : List α) :
    (list.splitBy test).flatten = list := by
  have loop (rest last group groups) : (List.splitBy.loop test rest last group groups).flatten =
      groups.reverse.flatten ++ group.reverse ++ last :: rest := by
    fun_induction List.splitBy.loop test rest last group groups <;> simp_all
  cases list <;> simp [List.splitBy, loop]

/-- The nodes whose paragraphs `host` shows, in order. -/
def listMembers (s : State) (host : Id) : List Id :=
  let joins := listJoins s (resolveVisibleTree s)
  listSegments s joins host joins.length host

/-- A node shows the paragraph of each of its members, and nothing else. -/
theorem getText_eq_flatMap {policy : Id → Text} {s : State} {node : Id} :
    (resolveView policy s).getText node =
      (listMembers s node).flatMap fun member => (resolveText s member (policy member)).map (·.2) := by
  have folded {α β} (combine : List α × β → List α × β → β) (slices : List (List α × β)) (start) :
      (slices.foldl (fun a b => (a.1 ++ b.1, combine a b)) start).1 =
        start.1 ++ slices.flatMap (·.1) := by
    induction slices generalizing start <;> simp_all
  have sliced (groups : List (List Id)) (getIndex : Nat → Nat) :
      ((groups.mapIdx fun index members => getSlice policy s members (getIndex index)).flatMap
        (·.1)).map (·.2) =
        groups.flatten.flatMap fun member => (resolveText s member (policy member)).map (·.2) := by
    induction groups generalizing getIndex with
    | nil => rfl
    | cons group rest ih =>
      rw [List.mapIdx_cons, List.flatMap_cons, List.map_append, ih fun index => getIndex (index + 1)]
      simp [getSlice, List.map_flatMap, Function.comp_def]
  simp only [View.getText, resolveView, getContent, NodeContent.toClient, listMembers]
  rw [folded, List.nil_append]
  exact (sliced _ id).trans (by rw [flatten_splitBy])

/-- A node that nothing is joined to shows its own paragraph. -/
theorem getText_resolveView {policy : Id → Text} {s : State} {node : Id}
    (unjoined : ∀ join ∈ listKind s .join, join.textFamily ≠ getTextFamily s node) :
    (resolveView policy s).getText node = (resolveText s node (policy node)).map (·.2) := by
  have segments (depth) : listSegments s (listJoins s (resolveVisibleTree s)) node depth node =
      [node] := by
    cases depth
    · rfl
    rw [listSegments, List.filter_eq_nil_iff.2, List.flatMap_nil]
    intro join mem
    obtain ⟨_, -, found⟩ := List.mem_filterMap.1 (List.mem_mergeSort.1 mem)
    have := List.mem_of_getLast? (Option.ite_none_right_eq_some.1 found).2
    have := unjoined join
    simp_all
  simp [View.getText, resolveView, getContent, segments, NodeContent.toClient, List.splitBy,
    List.splitBy.loop, getSlice]

/-- The paragraphs whose merge `Keel.Paragraphs` models. -/
abbrev IsPlainParagraph (s : State) (node : Id) : Prop :=
  isPlainText s node ∧ ∀ join ∈ listKind s .join, join.textFamily ≠ getTextFamily s node

theorem getText_of_concurrent {policy : Id → Text} {s : State} {node : Id}
    (plain : IsPlainParagraph s node) (several : 1 < (listHeads s node).length) :
    (resolveView policy s).getText node =
      (mergeCells (listHeads s node) (listCells s node (policy node))).map (·.value) := by
  simp [getText_resolveView plain.2, resolveText, plain.1, Nat.not_le.2 several]

end Keel
