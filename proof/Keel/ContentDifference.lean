import Keel.Entry

/-!
# The executed form of a node's content

Mirrors `keel.core.paragraph.TextDifference` and `ExecutedForm.addValueChanges`.
-/

namespace Keel

inductive Field
  | state | label | attribute (name : List Int) | marks
  deriving DecidableEq

structure NodeContent where
  /-- The first value of each field is in effect. -/
  fields : List (Field × List Int)
  text : List (Key × Int)

/-- What a client holds of a node: no keys and no conflicting values. -/
structure ClientContent where
  getField : Field → Option (List Int)
  text : List Int

def NodeContent.toClient (content : NodeContent) : ClientContent :=
  ⟨(content.fields.lookup ·), content.text.map (·.2)⟩

inductive ContentChange
  /-- `TreeChange.SetState`, `Relabel`, `SetAttribute` or `SetMarks`. -/
  | setField (field : Field) (value : Option (List Int))
  | splice (offset deleteCount : Nat) (insert : List Int)

def ClientContent.applyChange (content : ClientContent) : ContentChange → ClientContent
  | .setField field value =>
    { content with getField := fun other =>
        if other = field then value else content.getField other }
  | .splice offset deleteCount insert =>
    { content with
      text := content.text.take offset ++ insert ++ content.text.drop (offset + deleteCount) }

def createSplice (offset deleteCount : Nat) (insert : List Int) : List ContentChange :=
  if deleteCount = 0 ∧ insert = [] then [] else [.splice offset deleteCount insert]

/-- Matches characters by key. The first three arguments are the splice that is being collected. -/
def computeSplices (offset deleteCount : Nat) (insert : List Int) :
    List (Key × Int) → List (Key × Int) → List ContentChange
  | a :: old, b :: new =>
    if a = b then
      createSplice offset deleteCount insert ++
        computeSplices (offset + insert.length + 1) 0 [] old new
    else if a.1 < b.1 then computeSplices offset (deleteCount + 1) insert old (b :: new)
    else computeSplices offset deleteCount (insert ++ [b.2]) (a :: old) new
  | old, new => createSplice offset (deleteCount + old.length) (insert ++ new.map (·.2))

def computeContentChanges (old new : NodeContent) : List ContentChange :=
  computeSplices 0 0 [] old.text new.text ++
    ((((old.fields ++ new.fields).map (·.1)).eraseDups.filter fun field =>
      old.fields.lookup field ≠ new.fields.lookup field).map fun field =>
        .setField field (new.fields.lookup field))

theorem apply_createSplice {getField} (done deleted rest insert : List Int) :
    (createSplice done.length deleted.length insert).foldl ClientContent.applyChange
      ⟨getField, done ++ (deleted ++ rest)⟩ = ⟨getField, done ++ (insert ++ rest)⟩ := by
  unfold createSplice
  split <;> simp_all [ClientContent.applyChange]

theorem apply_computeSplices {getField offset deleteCount insert old new} (done deleted : List Int)
    (atOffset : done.length = offset) (count : deleted.length = deleteCount) :
    (computeSplices offset deleteCount insert old new).foldl ClientContent.applyChange
      ⟨getField, done ++ (deleted ++ old.map (·.2))⟩ =
        ⟨getField, done ++ (insert ++ new.map (·.2))⟩ := by
  fun_induction computeSplices offset deleteCount insert old new generalizing done deleted with
  | case1 _ _ insert old b new ih =>
    subst atOffset count
    rw [List.foldl_append, apply_createSplice]
    simpa using ih (done ++ insert ++ [b.2]) [] (by simp; omega) rfl
  | case2 _ _ _ a _ _ _ _ _ ih => simpa using ih done (deleted ++ [a.2]) atOffset (by simpa)
  | case3 _ _ _ _ _ _ _ _ _ ih => simpa using ih done deleted atOffset count
  | case4 _ _ insert old new =>
    subst atOffset count
    simpa using apply_createSplice done (deleted ++ old.map (·.2)) [] (insert ++ new.map (·.2))

theorem apply_computeContentChanges (old new : NodeContent) :
    (computeContentChanges old new).foldl ClientContent.applyChange old.toClient =
      new.toClient := by
  have text := @apply_computeSplices (old.fields.lookup ·) 0 0 [] old.text new.text [] [] rfl rfl
  have fields (names : List Field) (getField text) :
      (names.map fun field => ContentChange.setField field (new.fields.lookup field)).foldl
        ClientContent.applyChange ⟨getField, text⟩ =
      ⟨fun field => if field ∈ names then new.fields.lookup field else getField field, text⟩ := by
    induction names generalizing getField with
    | nil => simp
    | cons name rest ih =>
      simp only [List.map_cons, List.foldl_cons, ClientContent.applyChange, ih]
      congr 1; grind
  simp only [List.nil_append] at text
  simp only [computeContentChanges, List.foldl_append, NodeContent.toClient, text, fields]
  congr 1
  funext field
  have absent (values : List (Field × List Int)) :
      field ∉ values.map (·.1) → values.lookup field = none := by
    induction values <;> grind
  have := absent old.fields
  have := absent new.fields
  simp only [List.mem_filter, List.mem_eraseDups, List.map_append, List.mem_append]
  grind

end Keel
