/-!
# Words and sentences

Specifies `keel.core.text.Words` and `keel.core.text.Sentences`.
-/

namespace Keel

def isSeparator (value : Int) : Bool := value ≤ 32 || 0x3000 ≤ value && value ≤ 0x3002

def isInRanges (ranges : List (Char × Char)) (value : Int) : Bool :=
  ranges.any fun (first, last) => (first.toNat : Int) ≤ value && value ≤ last.toNat

def isOneOf (characters : String) (value : Int) : Bool :=
  characters.toList.any fun character => (character.toNat : Int) = value

def isLetter : Int → Bool := isInRanges [('A', 'Z'), ('a', 'z')]

def isUppercase : Int → Bool := isInRanges [('A', 'Z'), ('À', 'Ö'), ('Ø', 'Þ')]

def isLowercase : Int → Bool := isInRanges [('a', 'z'), ('ß', 'ö'), ('ø', 'ÿ')]

def isDigit (value : Int) : Bool :=
  isInRanges [('0', '9'), ('¼', '¾'), ('⅐', '⅞'), ('０', '９')] value ||
    [0x0660, 0x06F0, 0x0966, 0x09E6, 0x0A66, 0x0AE6, 0x0B66, 0x0BE6,
      0x0C66, 0x0CE6, 0x0D66, 0x0E50, 0x0ED0, 0x0F20, 0x1040, 0x17E0].any fun (zero : Int) =>
        zero ≤ value && value ≤ zero + 9

def listWords (text : List Int) : List (List Int) := (text.splitOnP isSeparator).filter (· ≠ [])

/-- Cuts a list after each element that passes `test`. -/
def splitAfter {α} (test : α → Bool) : List α → List (List α)
  | [] => []
  | first :: rest =>
    match test first, splitAfter test rest with
    | false, group :: groups => (first :: group) :: groups
    | _, groups => [first] :: groups

/-- The characters of `word` before its closing quotes, from the last to the first. -/
def reverseUnquoted (word : List Int) : List Int := word.reverse.dropWhile (isOneOf ")\"'”’»")

def endsWithStop (word : List Int) : Bool := (reverseUnquoted word).head?.any (isOneOf ".!?")

/-- What follows the uppercase letter that starts `word`, or nothing. -/
def dropCapital (word : List Int) : List Int :=
  match word.dropWhile (isOneOf "(\"'“‘«") with
  | first :: rest => if isUppercase first then rest else []
  | [] => []

def listCodePoints (word : String) : List Int := word.toList.map fun character => (character.toNat : Int)

def abbreviations : List (List Int) :=
  ["abs", "acc", "adj", "allg", "alt", "ang", "appr", "approx", "assy", "aux", "avg", "bzw",
    "ca", "capac", "cf", "circ", "cyl", "dia", "diam", "dim", "disch", "dist", "dvs", "dwg",
    "eg", "einschl", "ekskl", "elec", "elektr", "eng", "entspr", "esp", "evt", "evtl", "excl",
    "exh", "exkl", "ext", "fig", "ft", "gal", "gem", "ggf", "hhv", "horiz", "hyd", "hydr", "ie",
    "ift", "ihht", "iht", "illus", "in", "incl", "inkl", "insp", "instr", "int", "jf", "lb",
    "lbs", "lt", "lub", "maint", "maks", "manuf", "max", "mech", "min", "mind", "misc", "neg",
    "no", "nom", "nr", "orig", "oz", "pkt", "pneum", "pos", "pr", "prelim", "qty", "recomm",
    "ref", "resp", "rev", "sec", "sect", "sog", "sq", "std", "stk", "subst", "synth", "temp",
    "tol", "typ", "vedr", "vert", "verz", "vgl", "vol", "vs", "zzgl", "No", "Nr"].map listCodePoints

def units : List (List Int) :=
  ["cfm", "gpm", "hrs", "kgf", "lbf", "lpm", "mph", "pcs", "ppm", "rpm"].map listCodePoints

/-- Holds for "incl", "galv" and "stbd", but not for "rpm". -/
def isAbbreviation (stem : List Int) : Bool :=
  abbreviations.contains stem ||
    3 ≤ stem.length && stem.all (isInRanges [('a', 'z')]) && !units.contains stem &&
      (stem.getLast?.any (isOneOf "jqv") || stem.length ≤ 4 && !stem.any (isOneOf "aeiouy"))

/-- Holds for "it." and "Open", but after none of "e.g.", "incl." and "Max.", and before no "50". -/
def isSentenceBoundary (left right : List Int) : Bool :=
  let stem := (reverseUnquoted left).tail.reverse
  let tail := dropCapital stem
  let mayBeAbbreviation := (reverseUnquoted left).head?.any (isOneOf ".") &&
    (2 ≤ tail.length && tail.length ≤ 5 && tail.all isLowercase ||
      isAbbreviation (stem.dropWhile (isOneOf "(\"'“‘«")))
  endsWithStop left && 2 ≤ stem.length && !stem.any (isOneOf ".") && !mayBeAbbreviation &&
    (dropCapital right).head?.any isLowercase

/-- The words between the ideographic full stops of `text`. -/
def listWordRuns (text : List Int) : List (List (List Int)) :=
  (text.splitOnP (isOneOf "。")).map listWords

def listSentences (text : List Int) : List (List (List Int)) :=
  (listWordRuns text).flatMap (·.splitBy fun left right => !isSentenceBoundary left right)

/-- `pending` and the following groups can be concatenated into lists that all pass `test`. -/
def canConcatenate {α} (test : List α → Bool) (pending : List α) : List (List α) → Bool
  | [] => pending.isEmpty
  | group :: rest =>
    test (pending ++ group) && canConcatenate test [] rest ||
      canConcatenate test (pending ++ group) rest

/-- `shown` can be cut after stops so that each piece with a digit is a whole sentence of one of
`versions`. -/
def areSentencesAuthored (versions : List (List Int)) (shown : List Int) : Bool :=
  let authored := versions.flatMap listSentences
  (listWordRuns shown).all fun words =>
    canConcatenate (fun piece => !piece.any (·.any isDigit) || authored.contains piece) []
      (splitAfter endsWithStop words)

end Keel
