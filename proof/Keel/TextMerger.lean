import Keel.Sentences
import Keel.TextVersions

/-!
# Merging the versions of a paragraph

Specifies `keel.core.text.HunkMerger`. White space that all versions have cuts a paragraph into
blocks. Where the rule leaves a choice (which author wins, whether two insertions are both shown),
Java decides by heuristics. Here that choice is an arbitrary *proposal*, which is taken only if the
rule allows it, so the theorems hold for every heuristic.
-/

namespace Keel

/-- One character that some version or the proposal has. -/
structure Cell where
  key : Key
  value : Int
  /-- Whether it exists given the changes that both of two heads have seen, or a stored merge of each
  has restored it. -/
  isInBase : Entry → Entry → Bool
  /-- Whether its typist has removed it. -/
  isCorrection : Bool
  isProposed : Bool

def Cell.isIn (cell : Cell) (head : Entry) : Bool := cell.isInBase head head

def renderCells (cells : List Cell) (isShown : Cell → Bool) : List Int :=
  (cells.filter isShown).map (·.value)

def listBlocks (heads : List Entry) (cells : List Cell) : List (List Cell) :=
  splitAfter (fun cell => isSeparator cell.value && heads.all cell.isIn) cells

def isUnchanged (heads : List Entry) (block : List Cell) : Bool :=
  block.all fun cell => heads.all cell.isIn || !heads.any cell.isIn

def hasDigit (heads : List Entry) (region : List (List Cell)) : Bool :=
  region.flatten.any fun cell => isDigit cell.value && heads.any cell.isIn

/-- Nobody changed `block`, and a sentence ends with it in every version. -/
def endsSentence (heads : List Entry) (cells block : List Cell) : Bool :=
  isUnchanged heads block && heads.all fun head =>
    let left := (listWords (renderCells block (·.isIn head))).getLastD []
    endsWithStop left && isSentenceBoundary left ((listWords (renderCells
      (cells.filter fun cell => block.all (·.key < cell.key)) (·.isIn head))).headD [])

/-- A sentence with a digit is one region. In any other, each unchanged word ends a region. -/
def splitSentence (heads : List Entry) (sentence : List (List Cell)) : List (List (List Cell)) :=
  if hasDigit heads sentence then [sentence]
  else sentence |> splitAfter fun block =>
    isUnchanged heads block && block.any fun cell => isLetter cell.value && heads.all cell.isIn

/-- Changes in different regions cannot conflict. -/
def listRegions (heads : List Entry) (cells : List Cell) : List (List (List Cell)) :=
  (splitAfter (endsSentence heads cells) (listBlocks heads cells)).flatMap (splitSentence heads)

/-- No other head has changed `cells` since its common base with `head`. -/
def isSoleAuthor (heads : List Entry) (cells : List Cell) (head : Entry) : Bool :=
  heads.all fun other => cells.all fun cell => cell.isIn other = cell.isInBase other head

/-- Their latest edits are at most ten seconds apart. -/
def areLive (first second : Entry) : Bool :=
  first.timestamp ≤ second.timestamp + 10000000 && second.timestamp ≤ first.timestamp + 10000000

/-- `remover` removed from a word, other than by correcting live typing, and `other` changed one. -/
def hasCompetingRemoval (block : List Cell) (remover other : Entry) : Bool :=
  let letters := block.filter fun cell => !isSeparator cell.value &&
    cell.isIn remover != cell.isIn other
  letters.any (fun cell => cell.isInBase remover other && !cell.isIn remover &&
      !(cell.isCorrection && areLive remover other)) &&
    letters.any fun cell => cell.isInBase remover other != cell.isIn other

/-- `block` has two versions, which compete. With more, one may be superseded, and the others may
then have white space in common that divides the block. -/
def isIndivisible (heads : List Entry) (block : List Cell) : Bool :=
  let getVersion (head : Entry) := block.map (·.isIn head)
  (heads.map getVersion).eraseDups.length ≤ 2 &&
    heads.all fun first => heads.all fun second => getVersion first = getVersion second ||
      hasCompetingRemoval block first second || hasCompetingRemoval block second first

def areWordsAuthored (heads : List Entry) (block : List Cell) (isShown : Cell → Bool) : Bool :=
  (listWords (renderCells block isShown)).all fun word =>
    heads.any fun head => word ∈ listWords (renderCells block (·.isIn head))

/-- The head whose version of `cells` is the proposal, or else the first. -/
def findProposedHead (heads : List Entry) (cells : List Cell) : Entry :=
  (heads.find? fun head => cells.all fun cell => cell.isProposed = cell.isIn head).getD
    (heads.headD default)

/-- The word-level merge of `block`. -/
def selectWords (heads : List Entry) (block : List Cell) : Cell → Bool :=
  let combined (cell : Cell) := cell.isProposed || heads.all cell.isIn
  if !isIndivisible heads block && areWordsAuthored heads block combined then combined
  else (·.isIn (findProposedHead heads block))

/-- Two live heads have each changed `cells`, with no competing removal. Java also requires that
they type at one point. -/
def isLiveTyping (heads : List Entry) (cells : List Cell) : Bool :=
  let isTypist (head other : Entry) := !hasCompetingRemoval cells head other &&
    cells.any fun cell => cell.isIn head != cell.isInBase head other
  heads.any fun first => heads.any fun second =>
    areLive first second && isTypist first second && isTypist second first

def listVersions (heads : List Entry) (region : List (List Cell)) : List (List Int) :=
  heads.map fun head => renderCells region.flatten (·.isIn head)

/-- The word-level merge of `region` would show a sentence with a digit that nobody wrote. -/
def inventsSentence (heads : List Entry) (region : List (List Cell)) : Bool :=
  hasDigit heads region && !isLiveTyping heads region.flatten &&
    !areSentencesAuthored (listVersions heads region)
      ((region.flatMap fun block => block.filter (selectWords heads block)).map (·.value))

/-- The head whose version all of `region` shows, if any. -/
def findRegionAuthor (heads : List Entry) (region : List (List Cell)) : Option Entry :=
  match heads.find? (isSoleAuthor heads region.flatten) with
  | some author => some author
  | none =>
    if inventsSentence heads region then some (findProposedHead heads region.flatten) else none

/-- Decides which cells of `block` are shown. -/
def selectCells (heads : List Entry) (region : List (List Cell)) (block : List Cell) :
    Cell → Bool :=
  match findRegionAuthor heads region with
  | some author => (·.isIn author)
  | none => selectWords heads block

/-- Applies `selectCells`, but finds the author once instead of for each cell. -/
def mergeRegion (heads : List Entry) (region : List (List Cell)) : List Cell :=
  match findRegionAuthor heads region with
  | some author => region.flatMap (·.filter (·.isIn author))
  | none => region.flatMap fun block => block.filter (selectWords heads block)

def mergeCells (heads : List Entry) (cells : List Cell) : List Cell :=
  (listRegions heads cells).flatMap (mergeRegion heads)

variable {heads : List Entry} {cells block : List Cell} {region : List (List Cell)}

@[simp] theorem flatten_splitAfter {α} {test : α → Bool} {list : List α} :
    (splitAfter test list).flatten = list := by
  fun_induction splitAfter test list <;> simp_all

/-- Every group but the last ends with an element that passes `test`. -/
theorem splitAfter_terminated {α} {test : α → Bool} {list : List α} :
    (splitAfter test list).Pairwise fun group _ => ∃ rest last, group = rest ++ [last] ∧
    test last := by
  induction list with
  | nil => exact .nil
  | cons first rest ih =>
    rw [splitAfter]
    generalize splitAfter test rest = groups at ih
    rcases groups with _ | ⟨group, groups⟩
    · simp
    cases passes : test first
    · obtain ⟨head, tail⟩ := List.pairwise_cons.1 ih
      refine List.pairwise_cons.2 ⟨fun later mem => ?_, tail⟩
      obtain ⟨rest, last, rfl, h⟩ := head later mem
      exact ⟨first :: rest, last, rfl, h⟩
    · exact List.pairwise_cons.2 ⟨fun _ _ => ⟨[], first, rfl, passes⟩, ih⟩

theorem listWords_append {first second : List Int} {space : Int} (h : isSeparator space) :
    listWords (first ++ space :: second) = listWords first ++ listWords second := by
  simp only [listWords, List.splitOnP_append_cons _ _ h, List.filter_append]

/-- If the white space after each block is shown, no word reaches from one block into the next. -/
theorem listWords_blocks {choices : List (List Cell × (Cell → Bool))}
    (blocks : choices.map (·.1) = listBlocks heads cells)
    (common : ∀ choice ∈ choices, ∀ cell : Cell, heads.all cell.isIn → choice.2 cell) :
    listWords (choices.flatMap fun choice => renderCells choice.1 choice.2) =
      choices.flatMap fun choice => listWords (renderCells choice.1 choice.2) := by
  have terminated : (listBlocks heads cells).Pairwise _ := splitAfter_terminated
  rw [← blocks, List.pairwise_map] at terminated
  clear blocks
  induction choices with
  | nil => rfl
  | cons choice choices ih =>
    obtain ⟨head, tail⟩ := List.pairwise_cons.1 terminated
    obtain ⟨shown, common⟩ := List.forall_mem_cons.1 common
    rw [List.flatMap_cons, List.flatMap_cons, ← ih common tail]
    rcases choices with _ | ⟨next, _⟩
    · simp [listWords]
    obtain ⟨rest, last, eq, test⟩ := head next (by simp)
    obtain ⟨separator, inAll⟩ := Bool.and_eq_true_iff.1 test
    have : renderCells choice.1 choice.2 = renderCells rest choice.2 ++ [last.value] := by
      simp [renderCells, eq, shown last inAll]
    simp [this, listWords_append separator, show listWords [] = [] from rfl]

@[simp] theorem flatten_listRegions :
    (listRegions heads cells).flatten = listBlocks heads cells := by
  have joined (sentences : List (List (List Cell))) :
      (sentences.flatMap (splitSentence heads)).flatten = sentences.flatten := by
    induction sentences with
    | nil => rfl
    | cons sentence rest ih =>
      rw [List.flatMap_cons, List.flatten_append, ih, splitSentence]
      split <;> simp
  rw [listRegions, joined, flatten_splitAfter]

theorem findProposedHead_mem (nonempty : heads ≠ []) : findProposedHead heads cells ∈ heads := by
  unfold findProposedHead
  cases found : heads.find? fun head => cells.all fun cell => cell.isProposed = cell.isIn head
  · cases heads <;> simp at nonempty ⊢
  · exact List.mem_of_find?_eq_some found

theorem mem_of_findRegionAuthor {author : Entry} (nonempty : heads ≠ [])
    (found : findRegionAuthor heads region = some author) : author ∈ heads := by
  unfold findRegionAuthor at found
  split at found
  · rename_i sole
    exact Option.some.inj found ▸ List.mem_of_find?_eq_some sole
  · split at found <;> cases found
    exact findProposedHead_mem nonempty

theorem selectCells_cases (nonempty : heads ≠ []) :
    (∃ head ∈ heads, selectCells heads region block = (·.isIn head)) ∨
      ¬isIndivisible heads block ∧ areWordsAuthored heads block (selectCells heads region block) ∧
        ∀ cell : Cell, heads.all cell.isIn → selectCells heads region block cell := by
  unfold selectCells
  cases found : findRegionAuthor heads region
  case some => exact .inl ⟨_, mem_of_findRegionAuthor nonempty found, rfl⟩
  dsimp only [selectWords]
  split
  · rename_i allowed
    obtain ⟨divisible, authored⟩ := Bool.and_eq_true_iff.1 allowed
    exact .inr ⟨by simpa using divisible, authored, fun _ inAll =>
      by simp only [inAll, Bool.or_true]⟩
  · exact .inl ⟨_, findProposedHead_mem nonempty, rfl⟩

theorem mergeRegion_eq : mergeRegion heads region =
    region.flatMap fun block => block.filter (selectCells heads region block) := by
  unfold mergeRegion selectCells
  cases findRegionAuthor heads region <;> rfl

theorem mergeRegion_of_author {author : Entry}
    (found : findRegionAuthor heads region = some author) :
    mergeRegion heads region = region.flatten.filter (·.isIn author) := by
  simp only [mergeRegion_eq, selectCells, found, List.filter_flatten, List.flatMap_def]

theorem sentences_of_mergeRegion (nonempty : heads ≠ []) (digit : hasDigit heads region)
    (offline : isLiveTyping heads region.flatten = false) :
    (∃ author ∈ heads, mergeRegion heads region = region.flatten.filter (·.isIn author)) ∨
      areSentencesAuthored (listVersions heads region)
        ((mergeRegion heads region).map (·.value)) := by
  cases found : findRegionAuthor heads region
  case some => exact .inl ⟨_, mem_of_findRegionAuthor nonempty found, mergeRegion_of_author found⟩
  simp only [mergeRegion_eq, selectCells, found]
  unfold findRegionAuthor at found
  split at found
  · cases found
  · exact .inr (by simpa [inventsSentence, digit, offline] using found)

theorem mergeRegion_of_soleAuthor {author : Entry} (mem : author ∈ heads)
    (symmetric : ∀ cell ∈ region.flatten, ∀ a b, cell.isInBase a b = cell.isInBase b a)
    (sole : isSoleAuthor heads region.flatten author) :
    mergeRegion heads region = region.flatten.filter (·.isIn author) := by
  obtain ⟨found, eq⟩ := Option.isSome_iff_exists.1 (List.find?_isSome.2 ⟨author, mem, sole⟩)
  have other := List.find?_some eq
  simp only [isSoleAuthor, List.all_eq_true, decide_eq_true_eq] at sole other
  rw [List.filter_congr (q := (·.isIn found)) fun cell inRegion => by
    rw [sole found (List.mem_of_find?_eq_some eq) cell inRegion, other author mem cell inRegion,
      symmetric cell inRegion]]
  exact mergeRegion_of_author (by simp only [findRegionAuthor, eq])

theorem word_of_mergeCells {word : List Int} (nonempty : heads ≠ [])
    (mem : word ∈ listWords ((mergeCells heads cells).map (·.value))) :
    ∃ head ∈ heads, word ∈ listWords (renderCells cells (·.isIn head)) := by
  have shown := listWords_blocks (heads := heads) (cells := cells)
    (choices := (listRegions heads cells).flatMap fun region =>
      region.map fun block => (block, selectCells heads region block))
    (by simp [List.map_flatMap, Function.comp_def, List.flatMap_id']) (by
      simp only [List.mem_flatMap, List.mem_map]
      rintro _ ⟨region, -, block, -, rfl⟩ cell inAll
      rcases @selectCells_cases _ block region nonempty with ⟨head, mem, eq⟩ | ⟨-, -, common⟩
      · exact (congrFun eq cell).trans (List.all_eq_true.1 inAll head mem)
      · exact common cell inAll)
  simp only [List.flatMap_assoc, List.flatMap_map, renderCells] at shown
  simp only [mergeCells, mergeRegion_eq, List.map_flatMap, shown, List.mem_flatMap] at mem
  obtain ⟨region, inText, block, inRegion, mem⟩ := mem
  obtain ⟨head, isHead, mem⟩ : ∃ head ∈ heads,
      word ∈ listWords (renderCells block (·.isIn head)) := by
    rcases @selectCells_cases _ block region nonempty with ⟨head, isHead, eq⟩ | ⟨-, authored, -⟩
    · exact ⟨head, isHead, eq ▸ mem⟩
    · simpa using List.all_eq_true.1 authored word mem
  have version := listWords_blocks (heads := heads) (cells := cells)
    (choices := (listBlocks heads cells).map fun block => (block, (·.isIn head)))
    (by simp [Function.comp_def])
    (List.forall_mem_map.2 fun _ _ _ inAll => List.all_eq_true.1 inAll head isHead)
  have whole : renderCells cells (·.isIn head) =
      (listBlocks heads cells).flatMap (renderCells · (·.isIn head)) := by
    simp only [renderCells, ← List.map_flatMap]
    rw [List.flatMap_def, ← List.filter_flatten, listBlocks, flatten_splitAfter]
  simp only [List.flatMap_map] at version
  refine ⟨head, isHead, ?_⟩
  rw [whole, version]
  exact List.mem_flatMap.2
    ⟨block, by simpa using List.mem_flatten_of_mem inText inRegion, mem⟩

end Keel
