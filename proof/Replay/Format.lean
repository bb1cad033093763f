import Keel.ExecutedForm
import Keel.History

/-!
# The text format of the differential test

`keel.core.differential.LeanFormat` writes the requests that this file parses, and describes the
Java results in the form in which this file describes the proved ones.
-/

namespace Keel.Replay

def parseNumbers (text : String) : Except String (List Int) :=
  ((text.splitOn " ").filter (!·.isEmpty)).mapM fun word =>
    word.toInt?.elim (throw s!"'{word}' is not an integer") pure

def parseIds : List Int → List Id
  | site :: counter :: rest => ⟨site.toNat, counter.toNat⟩ :: parseIds rest
  | _ => []

/-- The fields of a change are lists of numbers between bars. -/
def parseChange (edit : Id) (text : String) : Except String Change := do
  let [[isInsert, kind, kindOrdinal, timestamp, moveTimestamp, isWeak], ids, family, key, name,
    value, context, descendants, childEnd, textEnd] ← (text.splitOn "|").mapM parseNumbers
    | throw s!"'{text}' is not a change"
  let [node, id, reference, textFamily, moveId] := parseIds ids | throw s!"'{text}' needs five ids"
  return ⟨edit, isInsert = 1, {
    node, id, reference, textFamily, moveId, key, name, value, childEnd, textEnd
    kind := .ofNat kind.toNat, kindOrdinal := kindOrdinal.toNat
    timestamp := timestamp.toNat, moveTimestamp := moveTimestamp.toNat
    family := (parseIds family).head?, context := parseIds context
    descendants := parseIds descendants, isWeak := isWeak = 1 }⟩

instance : ToString Id := ⟨fun id => s!"{id.site}:{id.counter}"⟩

def describeParent (parent : Option Id) : String := parent.elim "none" toString

def describeChange (isInsert : Bool) (e : Entry) : String :=
  s!"{if isInsert then "+" else "-"}{e.node} {e.kind.ctorIdx} {e.id} {e.identity.2.2}"

def describeSteps (steps : List Step) : String :=
  ";".intercalate <| steps.filterMap fun step =>
    step.index.map (s!"{describeChange step.isInsert step.entry} at {·}")

def describeField : Field → String
  | .state => "state"
  | .label => "label"
  | .attribute name => s!"attribute{name}"
  | .marks => "marks"

def describeContent (fields : List Field) (content : ClientContent) : String :=
  " ".intercalate <| toString content.text ::
    fields.eraseDups.map fun field => s!"{describeField field}={(content.getField field).getD []}"

/-- Every node in document order, with its parent, whether it is visible, and its content. -/
def describeTree (s : State) (view : View) (root : Id) : String :=
  let tree := resolveTree s
  ";".intercalate <| (tree.listSubtree root).map fun node =>
    let content := view.getContent node
    s!"{node} {describeParent (tree.parents node)} {decide (node ∈ view.nodes)} " ++
      describeContent (content.fields.map (·.1)) content.toClient

def describeTreeChange (view : View) : TreeChange → String
  | .insert node parent index content =>
    s!"insert {node} {describeParent parent} {index} " ++
      describeContent ((view.getContent node).fields.map (·.1)) content
  | .move node parent index => s!"move {node} {describeParent parent} {index}"
  | .delete node => s!"delete {node}"
  | .update node (.setField field value) =>
    s!"set {node} {describeField field}={value.elim "none" toString}"
  | .update node (.splice offset deleteCount insert) =>
    s!"splice {node} {offset} {deleteCount} {insert}"

end Keel.Replay
