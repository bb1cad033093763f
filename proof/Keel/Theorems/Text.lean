import Keel.View

/-! # The text is what its authors wrote

Each theorem holds for every `policy`, so for any heuristic that chooses among the allowed
merges. -/

namespace Keel.Theorems

variable {policy : Id → Text} {s : State} {node : Id} {history log view : List Edit} {head : Entry}

/-- With one head, a paragraph shows the kept and the typed characters, in the order of their
keys. -/
theorem uncontended_text_shows_as_typed {characters : List Entry} (sorted : Sorted s)
    (plain : IsPlainParagraph s node) (oneHead : (listHeads s node).length ≤ 1)
    (stored : ∀ e, e ∈ listStoredCharacters s node ↔ e ∈ characters)
    (ordered : characters.Pairwise (·.key < ·.key)) :
    (resolveView policy s).getText node = characters.map (·.value.headD 0) := by
  simp [getText_resolveView plain.2, resolveText, plain.1, oneHead,
    getStoredText_eq sorted stored ordered, Entry.toCharacter]

/-- Without concurrent edits, a paragraph shows its stored characters and then those of each
paragraph that is joined to it, also if tombstones have been pruned. -/
theorem uncontended_join_shows_as_typed
    (uncontended : ∀ member ∈ listMembers s node,
      isUncontendedText s member ∧ (listHeads s member).length ≤ 1) :
    (resolveView policy s).getText node =
      (listMembers s node).flatMap fun member => (getStoredText s member).map (·.2) := by
  rw [getText_eq_flatMap, List.flatMap_def, List.flatMap_def]
  exact congrArg _ (List.map_congr_left fun member mem => by
    simp [resolveText, uncontended member mem])

/-- The version of a head is exactly the text that its author had, whose log was `view`. -/
theorem version_is_authors_text (isHistory : IsHistory history) (hview : IsLog history view)
    (h : IsLog history log) (earlier : ∀ a ∈ view, a ∈ log)
    (isHead : head ∈ listHeads (replayLog log) node)
    (rebuildable : IsRebuildable view log (replayLog log) head)
    {cell : Cell} (mem : cell ∈ listCells (replayLog log) node (policy node)) :
    cell.isIn head ↔ ∃ e ∈ replayLog view,
      e.node = head.node ∧ e.kind = .character ∧ e.toCharacter = (cell.key, cell.value) := by
  have holder : getTextFamily (replayLog log) node = head.node :=
    (of_decide_eq_true (List.mem_filter.1 (mem_listKind.1 isHead).1).2).symm
  simp only [isIn_of_mem_listCells mem, listFamilyEntries, holder,
    isHistory.wellFormed.mem_listSeenCharacters hview h earlier rebuildable, and_assoc]

/-- Every shown word or number is whole in the version of some head. -/
theorem no_invented_word (plain : IsPlainParagraph s node)
    (several : 1 < (listHeads s node).length) :
    ∀ word ∈ listWords ((resolveView policy s).getText node), ∃ head ∈ listHeads s node,
      word ∈ listWords (renderCells (listCells s node (policy node)) (·.isIn head)) :=
  fun _ mem => word_of_mergeCells (List.ne_nil_of_length_pos (by omega))
    (getText_of_concurrent plain several ▸ mem)

/-- The text is the sequence of its regions. One that only one author changed shows that author's
text, whatever happened elsewhere. A block in which changes compete shows one author's text. -/
theorem each_range_shows_one_author (plain : IsPlainParagraph s node)
    (several : 1 < (listHeads s node).length) :
    let heads := listHeads s node
    let regions := listRegions heads (listCells s node (policy node))
    (resolveView policy s).getText node = (regions.flatMap (mergeRegion heads)).map (·.value) ∧
      ∀ region ∈ regions,
        (∀ author ∈ heads, isSoleAuthor heads region.flatten author →
          mergeRegion heads region = region.flatten.filter (·.isIn author)) ∧
        ∀ block ∈ region, isIndivisible heads block →
          ∃ author ∈ heads, selectCells heads region block = (·.isIn author) := by
  refine ⟨getText_of_concurrent plain several, fun region inText => ⟨fun author mem => ?_, ?_⟩⟩
  · refine mergeRegion_of_soleAuthor mem fun cell inRegion =>
      isInBase_comm (s := s) (member := node) (proposal := policy node) ?_
    obtain ⟨block, inRegion, inBlock⟩ := List.mem_flatten.1 inRegion
    simpa only [flatten_listRegions, listBlocks, flatten_splitAfter] using
      List.mem_flatten_of_mem (List.mem_flatten_of_mem inText inRegion) inBlock
  · exact fun block _ indivisible =>
      (selectCells_cases (List.ne_nil_of_length_pos (by omega))).resolve_right (·.1 indivisible)

/-- Unless two authors are typing in it live, a region with a digit shows one author's text, or
sentences of which each that has a digit is whole in some version. -/
theorem no_invented_sentence (several : 1 < (listHeads s node).length) :
    let heads := listHeads s node
    ∀ region ∈ listRegions heads (listCells s node (policy node)),
      hasDigit heads region → isLiveTyping heads region.flatten = false →
        (∃ author ∈ heads, mergeRegion heads region = region.flatten.filter (·.isIn author)) ∨
          areSentencesAuthored (listVersions heads region)
            ((mergeRegion heads region).map (·.value)) :=
  fun _ _ => sentences_of_mergeRegion (List.ne_nil_of_length_pos (by omega))

end Keel.Theorems
