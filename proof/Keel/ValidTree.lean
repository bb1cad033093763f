import Keel.ManualHistory

/-!
# Every history gives a valid tree

Allowed edits keep `Structured` true of the entries that a log inserts. A new node gets the level of
its family plus one. A part has the level of the node that it was split from, so children that a
boundary gives to it still point to a lower level.
-/

namespace Keel

variable {root n : Id} {s known new : List Entry} {history log : List Edit} {e : Entry}

theorem Entry.IsClosed.mono (h : e.IsClosed root s)
    (sub : ∀ x ∈ listKind s .initial, x ∈ listKind known .initial) : e.IsClosed root known := by
  have (n) (mem : n ∈ listNodes s) : n ∈ listNodes known := List.map_subset _ sub mem
  refine ⟨by have := h.1; grind, fun kind => ?_, fun ranged kind => this _ (h.2.2 ranged kind)⟩
  obtain ⟨balanced, head, isHead, node, part, isPart, rest⟩ := h.2.1 kind
  exact ⟨balanced, head, sub _ isHead, node, part, sub _ isPart, rest⟩

theorem Structured.add_entry (h : Structured root known) (closed : e.IsClosed root known)
    (distinct : ∀ x ∈ known, x.identity ≠ e.identity) : Structured root (known ++ [e]) := by
  have all : ∀ x ∈ known ++ [e], x.IsClosed root known :=
    List.forall_mem_append.2 ⟨h.closed, List.forall_mem_singleton.2 closed⟩
  refine ⟨fun x hx => (all x hx).mono (by simp +contextual), ?_⟩
  obtain ⟨level, leveled⟩ := h.leveled
  by_cases kind : e.kind = .initial
  case neg => exact ⟨level, List.forall_mem_append.2 ⟨leveled, by simp [kind]⟩⟩
  have initial (x : Entry) (hx : x ∈ known ++ [e]) (kind : x.kind = .initial) :
      x.id = x.node ∧ ∀ family ∈ x.family, family ∈ listNodes known :=
    have closed := (all x hx).1 (kind ▸ rfl)
    ⟨closed.1 kind, closed.2.1⟩
  have fresh : e.node ∉ listNodes known := fun mem => by
    obtain ⟨x, hx, isInitial, node⟩ := mem_listNodes.1 mem
    exact distinct x hx (by simp [Entry.identity, kind, isInitial, node,
      (initial x (by simp [hx]) isInitial).1, (initial e (by simp) kind).1])
  refine ⟨fun n => if n = e.node then e.family.elim 0 (level · + 1) else level n, fun x hx kind =>
    ?_⟩
  have families := (initial x hx kind).2
  have := leveled x
  have : x ∈ known → x.node ∈ listNodes known := fun hx => mem_listNodes.2 ⟨x, hx, kind, rfl⟩
  clear all initial closed
  cases named : x.family <;> simp [named] at families <;> grind

theorem Structured.add_entries (h : Structured root known) (sub : ∀ e ∈ s, e ∈ known)
    (closed : areClosed root s new) (distinct : (known ++ new).Pairwise (·.identity ≠ ·.identity)) :
    Structured root (known ++ new) := by
  induction new generalizing s known with
  | nil => simpa
  | cons e rest ih =>
    obtain ⟨head, tail⟩ := Bool.and_eq_true_iff.1 closed
    have added :=
      h.add_entry (Entry.IsClosed.mono (of_decide_eq_true head) (by simp +contextual [sub]))
      fun x hx => (List.pairwise_append.1 distinct).2.2 x hx e (by simp)
    simpa using ih added (by clear head closed; grind) tail (by simpa using distinct)

namespace IsManualHistory

variable (manual : IsManualHistory root history) (h : IsLog history log)
include manual h

theorem structured_insertions : Structured root (listInsertions (listChanges log)) := by
  induction h with
  | empty => exact ⟨nofun, fun _ => 0, nofun⟩
  | @deliver log a hlog mem new ready ih =>
    have distinct := manual.wellFormed.identities_distinct (hlog.deliver mem new ready)
    obtain ⟨view, hview, version, allowed⟩ := manual.allowed mem
    rw [listChanges_snoc, listInsertions_append] at distinct ⊢
    refine ih.add_entries (fun e he => ?_) allowed.2.2.1 distinct
    obtain ⟨b, hb, he⟩ := mem_insertions_log.1 (inserted_of_mem_replayLog he)
    exact mem_insertions_log.2 ⟨b, manual.wellFormed.mem_log hlog (hview.subset b hb)
      (ready (version ▸ mem_getVersion.2 ⟨b, hb, rfl⟩)), he⟩

/-- No edit removes an initial placement, so the state has every node ever inserted. -/
theorem initial_mem_replayLog :
    e ∈ listKind (replayLog log) .initial ↔
      e ∈ listKind (listInsertions (listChanges log)) .initial := by
  simp only [mem_listKind]
  refine and_congr_left fun kind => ⟨inserted_of_mem_replayLog, fun he =>
    mem_applyChanges_of_not_removed .nil (.inr he) fun c hc named => ?_⟩
  obtain ⟨a, ha, hc⟩ := mem_listChanges.1 hc
  obtain ⟨_, -, -, -, kept, -⟩ := manual.allowed (h.subset a ha)
  exact Classical.byContradiction fun removes =>
    kept e (mem_listRemovals.2 ⟨c, hc, by simpa using removes, named⟩) kind

theorem mem_listNodes_replayLog :
    n ∈ listNodes (replayLog log) ↔ n ∈ listNodes (listInsertions (listChanges log)) := by
  simp only [listNodes, List.mem_map, manual.initial_mem_replayLog h]

theorem structured : Structured root (replayLog log) :=
  have ⟨closed, level, leveled⟩ := manual.structured_insertions h
  ⟨fun e he => (closed e (inserted_of_mem_replayLog he)).mono fun _ =>
      (manual.initial_mem_replayLog h).2,
    level, fun e he => leveled e (inserted_of_mem_replayLog he)⟩

theorem initial_unique {x y : Entry} (hx : x ∈ listKind (replayLog log) .initial)
    (hy : y ∈ listKind (replayLog log) .initial) (same : x.node = y.node) : x = y := by
  obtain ⟨hx, first⟩ := mem_listKind.1 hx
  obtain ⟨hy, second⟩ := mem_listKind.1 hy
  have := (((manual.structured h).closed x hx).1 (first ▸ rfl)).1
  have := (((manual.structured h).closed y hy).1 (second ▸ rfl)).1
  exact manual.wellFormed.eq_of_identity h (inserted_of_mem_replayLog hx)
    (inserted_of_mem_replayLog hy) (by grind [Entry.identity])

theorem isValid_resolveTree : (resolveTree (replayLog log)).IsValid root :=
  (manual.structured h).isValid (sorted_replayLog log) <|
    List.pairwise_map.2 <| (List.Pairwise.filter _ (sorted_replayLog log)).imp_of_mem
      fun {x y} hx hy (lt : x < y) same =>
        Entry.lt_irrefl y (by rwa [manual.initial_unique h hx hy same] at lt)

end IsManualHistory

end Keel
