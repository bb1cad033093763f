import Keel.DocumentOrder
import Keel.Uncontended

/-!
# Splits keep document order

Take two children of one family. If one part holds both, they are siblings. Otherwise the smaller
key is in the part with the smaller boundary, whose anchor is smaller too. So the two parts are
ordered like their children, and the same argument applies to them, one level up.
-/

namespace Keel

variable {root family : Id} {s : State} {history log : List Edit} {division : EntryKind}

/-- A balanced key continues no other with a closing bracket, so brackets keep their order. -/
theorem append_closing_lt {first second : Key} {depth : Nat} (h₁ : isBalanced depth first)
    (h₂ : isBalanced depth second) (lt : first < second) :
    first ++ [-4, 2] < second ++ [-4, 2] := by
  induction first generalizing second depth with
  | nil =>
    rcases second with _ | ⟨digit, rest⟩
    · simp at lt
    · exact List.cons_lt_cons_iff.2 (.inl (by grind [isBalanced]))
  | cons a first ih =>
    rcases second with _ | ⟨b, second⟩
    · simp at lt
    refine List.cons_lt_cons_iff.2 ((List.cons_lt_cons_iff.1 lt).imp_right ?_)
    rintro ⟨rfl, rest⟩
    unfold isBalanced at h₁ h₂
    split at h₁ <;> simp only [*, if_true, if_false, Bool.and_eq_true] at h₁ h₂
    · exact ⟨rfl, ih h₁.2 h₂.2 rest⟩
    · exact ⟨rfl, ih h₁ h₂ rest⟩

/-- Distinct owners of two keys are ordered like the keys. -/
theorem findOwner_ordered {first second : Key} (hs : Sorted s) (lt : first < second)
    (distinct : findOwner (listKind s division) family first ≠
      findOwner (listKind s division) family second) :
    ∃ b ∈ listKind s division, b.node = family ∧
      findOwner (listKind s division) family second = b.reference ∧
      (findOwner (listKind s division) family first = family ∨
        ∃ a ∈ listKind s division, a.node = family ∧
          findOwner (listKind s division) family first = a.reference ∧ a.key < b.key) := by
  have sorted : Sorted (listKind s division) := hs.filter _
  generalize listKind s division = boundaries at *
  have last {test : Entry → Bool} {x} (h : (boundaries.filter test).getLast? = some x) :
      x ∈ boundaries ∧ test x ∧ ∀ y ∈ boundaries, test y → y = x ∨ y < x := by
    obtain ⟨earlier, eq⟩ := List.getLast?_eq_some_iff.1 h
    have ordered := List.pairwise_append.1 (eq ▸ sorted.filter test)
    have mem (y) := eq ▸ List.mem_filter (as := boundaries) (p := test) (x := y)
    grind
  unfold findOwner at *
  cases h₁ : (boundaries.filter fun b => b.node = family ∧ b.key < first).getLast? <;>
    cases h₂ : (boundaries.filter fun b => b.node = family ∧ b.key < second).getLast? <;>
    simp only [h₁, h₂] at distinct ⊢
  · exact (distinct rfl).elim
  · obtain ⟨mem, test, -⟩ := last h₂
    exact ⟨_, mem, (of_decide_eq_true test).1, rfl, .inl trivial⟩
  · obtain ⟨mem, test, -⟩ := last h₁
    exact (List.filter_eq_nil_iff.1 (List.getLast?_eq_none_iff.1 h₂) _ mem
      (decide_eq_true ((of_decide_eq_true test).imp_right (List.lt_trans · lt)))).elim
  · rename_i a b
    obtain ⟨ha, testA, lastA⟩ := last h₁
    obtain ⟨hb, testB, lastB⟩ := last h₂
    simp only [decide_eq_true_eq] at testA testB lastA lastB
    refine ⟨b, hb, testB.1, rfl, .inr ⟨a, ha, testA.1, rfl, ?_⟩⟩
    have : ¬b.key < first := fun before => by
      have := lastA b hb ⟨testB.1, before⟩
      have := lastB a ha ⟨testA.1, List.lt_trans testA.2 lt⟩
      have := @Entry.lt_asymm a b
      grind only
    exact Std.lt_of_lt_of_le testA.2 this

/-- Nobody has moved a part of `family` away from the others. `division` is a kind of boundary. -/
abbrev IsTogether (s : State) (division : EntryKind) (family : Id) : Prop :=
  ∀ boundary ∈ listKind s division, boundary.node = family →
    ∀ head ∈ (resolveForest s).findPlacement family,
      ∃ part ∈ (resolveForest s).findPlacement boundary.reference,
        part.family = head.family ∧ part.key = head.key ++ boundary.anchor

theorem IsManualHistory.isTogether_of_unmoved (manual : IsManualHistory root history)
    (h : IsLog history log) (divides : division.isBoundary)
    (unmoved : ∀ boundary ∈ listKind (replayLog log) division, boundary.node = family →
      ∀ member ∈ [family, boundary.reference], ∀ e ∈ replayLog log, e.kind.isPlacement →
        e.AppliesTo (replayLog log) member → e.kind = .initial) :
    IsTogether (replayLog log) division family := by
  intro boundary mem holder placement current
  have unmoved := unmoved boundary mem holder
  obtain ⟨held, kind⟩ := mem_listKind.1 mem
  obtain ⟨-, head, isHead, first, part, isPart, second, derived⟩ :=
    ((manual.structured h).closed boundary held).2.1 (kind ▸ divides)
  have atHead := manual.findPlacement_of_unmoved h isHead (unmoved _ (by simp [first, holder]))
  have atPart := manual.findPlacement_of_unmoved h isPart (unmoved _ (by simp [second]))
  rw [first, holder, Option.mem_def.1 current] at atHead
  exact ⟨part, second ▸ atPart, Option.some.inj atHead ▸ derived.imp_right (·.1)⟩

/-- All copies of a part's boundary are in one family, and give the part one anchor. -/
theorem IsManualHistory.findStart_eq (manual : IsManualHistory root history) (h : IsLog history log)
    {boundary : Entry} (mem : boundary ∈ listBoundaries (replayLog log)) :
    boundary.node ≠ boundary.reference ∧
      ∃ start, findStart (listBoundaries (replayLog log)) boundary.reference = some start ∧
        start.node = boundary.node ∧ start.anchor = boundary.anchor := by
  have closed {b} (mem : b ∈ listBoundaries (replayLog log)) :=
    (((manual.structured h).closed b (List.mem_filter.1 mem).1).2.1 (List.mem_filter.1 mem).2).2
  obtain ⟨start, found⟩ : ∃ start, findStart (listBoundaries (replayLog log)) boundary.reference =
      some start :=
    Option.isSome_iff_exists.1 (List.find?_isSome.2 ⟨boundary, mem, by simp⟩)
  have member : start.reference = boundary.reference := by simpa using List.find?_some found
  obtain ⟨head, isHead, first, part, isPart, second, -, key, family⟩ := closed mem
  obtain ⟨head', isHead', first', part', isPart', second', -, key', family'⟩ :=
    closed (List.mem_of_find?_eq_some found)
  obtain rfl := manual.initial_unique h isPart isPart' (by rw [second, second', member])
  have holder := family'.symm.trans family
  obtain rfl := manual.initial_unique h isHead isHead' (by rw [first, first', holder])
  refine ⟨fun same => ?_, start, found, holder, List.append_cancel_left (key'.symm.trans key)⟩
  obtain rfl := manual.initial_unique h isHead isPart (by rw [first, second, same])
  simp [Entry.anchor] at key

theorem IsManualHistory.isTogether_of_moved (manual : IsManualHistory root history)
    (h : IsLog history log) (divides : division.isBoundary)
    {move : Edit} {target : Entry} (mem : move ∈ log)
    (inserted : target ∈ listInsertions move.changes) (kind : target.kind = .target)
    (whole : target.childEnd = [] ∧ target.textEnd = [])
    (uncontended : ∀ member, target.AppliesTo (replayLog log) member →
      IsUncontended log move target member ∧ (createForest (replayLog log)).IsAcyclicAbove member) :
    IsTogether (replayLog log) division target.node := by
  intro boundary isBoundary holder placement current
  have placed {member suffix}
      (found : findSuffix (listBoundaries (replayLog log)) target member = some suffix) :=
    have own := uncontended member ⟨suffix, found⟩
    (findPlacement_of_acyclic own.2).trans
      (manual.first_of_uncontended h mem inserted kind found own.1)
  obtain ⟨held, sameKind⟩ := mem_listKind.1 isBoundary
  obtain ⟨other, start, isPart, family, anchor⟩ :=
    manual.findStart_eq h (List.mem_filter.2 ⟨held, sameKind ▸ divides⟩)
  have found :=
    findSuffix_of_extent (e := target) isPart (family.trans holder).symm (holder ▸ other)
  rw [if_pos (by simp [Entry.getEnd, whole]), anchor] at found
  obtain rfl : target = placement := by simpa [placed findSuffix_self] using current
  exact ⟨_, placed found, rfl, rfl⟩

/-- Two parts that are together have placements in one family, in the order of what they hold. -/
theorem Structured.owners_ordered (structured : Structured root s) (hs : Sorted s)
    (divides : division.isBoundary) (isNode : family ∈ listNodes s)
    (together : IsTogether s division family) {first second : Key} (lt : first < second)
    (distinct : findOwner (listKind s division) family first ≠
      findOwner (listKind s division) family second) :
    ∃ p ∈ (resolveForest s).findPlacement (findOwner (listKind s division) family first),
    ∃ q ∈ (resolveForest s).findPlacement (findOwner (listKind s division) family second),
      p.family = q.family ∧ p.key < q.key := by
  obtain ⟨head, atHead⟩ := Structured.has_placement hs isNode
  obtain ⟨b, hb, holder, owner₂, earlier⟩ := findOwner_ordered hs lt distinct
  obtain ⟨right, atRight, rightFamily, rightKey⟩ := together b hb holder head atHead
  rcases earlier with owner₁ | ⟨a, ha, holder, owner₁, before⟩ <;> rw [owner₁, owner₂]
  · refine ⟨head, atHead, right, atRight, rightFamily.symm, ?_⟩
    simpa [rightKey, Entry.anchor] using
      List.append_left_lt (l₁ := head.key) (List.nil_lt_cons _ _)
  obtain ⟨left, atLeft, leftFamily, leftKey⟩ := together a ha holder head atHead
  obtain ⟨ha, kindA⟩ := mem_listKind.1 ha
  obtain ⟨hb, kindB⟩ := mem_listKind.1 hb
  refine ⟨left, atLeft, right, atRight, leftFamily.trans rightFamily.symm, ?_⟩
  rw [leftKey, rightKey]
  exact List.append_left_lt (List.cons_lt_cons_iff.2 (.inr ⟨by rw [kindA, kindB],
    append_closing_lt ((structured.closed a ha).2.1 (kindA ▸ divides)).1
      ((structured.closed b hb).2.1 (kindB ▸ divides)).1 before⟩))

theorem Structured.isLeftOf_of_lt (structured : Structured root s) (hs : Sorted s)
    (valid : (resolveTree s).IsValid root) {first second : Id} {p q : Entry}
    (h₁ : (resolveForest s).findPlacement first = some p)
    (h₂ : (resolveForest s).findPlacement second = some q) (same : p.family = q.family)
    (lt : p.key < q.key)
    (together : ∀ member, Within (resolveTree s).parents first member →
      ∀ e ∈ (resolveForest s).findPlacement member, ∀ family ∈ e.family,
        IsTogether s .childBoundary family) :
    (resolveTree s).IsLeftOf first second := by
  induction depth : (resolveTree s).getDepth first using Nat.strongRecOn
    generalizing first second p q with | _ _ ih
  have closed {node e} (h : (resolveForest s).findPlacement node = some e) :=
    (Forest.findPlacement_some h).2 ▸
      structured.candidate_closed hs (mem_createForest (Forest.findPlacement_some h).1)
  cases named : p.family with
  | none =>
    rw [(closed h₁).2.2 named] at h₁
    rw [(closed h₂).2.2 (same ▸ named), h₁] at h₂
    exact (List.lt_irrefl _ (Option.some.inj h₂ ▸ lt)).elim
  | some family =>
    have parent₁ := parents_resolveTree h₁
    have parent₂ := parents_resolveTree h₂
    simp only [← same, named, Option.map_some] at parent₁ parent₂
    by_cases siblings : findOwner (listKind s .childBoundary) family p.key =
        findOwner (listKind s .childBoundary) family q.key
    · exact ⟨first, second, _, .self, .self, parent₁, siblings ▸ parent₂,
        by simpa [resolveTree, h₁, h₂]⟩
    obtain ⟨_, left, _, right, same, lt⟩ := structured.owners_ordered hs rfl
      ((closed h₁).2.1 family named) (together first .self p h₁ family named) lt siblings
    exact (ih _ (by have := valid.depth_child parent₁; omega) left right same lt
      (fun member h => together member (.step parent₁ h)) rfl).children parent₁ parent₂

end Keel
