import { useState } from "preact/hooks";
import type { Combination, MarkedText } from "../../api/review-types";
import { formatSide } from "../../common/page-contract";
import { formatVersions } from "../../page/model/marked-text";
import { diffWords } from "../../common/word-diff";
import { HighlightedText } from "../widgets/search";
import { useQuery } from "../state/use-query";
import type { Workspace } from "../state/workspace";
import { ActionButton, QueryStatus } from "../widgets/parts";

const formatTexts = (texts: MarkedText[]) =>
  formatVersions(texts.map(({ value, marks }) => ({ text: value, marks }))).map(formatSide);

/** Shows `text`, and highlights each word that one of `versions` lacks at that position. */
export function ComparedText({ text, versions }: { text: string; versions: string[] }) {
  const ranges: [number, number][] = [];
  for (const version of versions) {
    let offset = 0;
    for (const part of diffWords(version, text)) {
      if (part.kind === "added") ranges.push([offset, offset + part.text.length]);
      if (part.kind !== "removed") offset += part.text.length;
    }
  }
  return (
    <HighlightedText text={text} ranges={ranges.sort(([first], [second]) => first - second)} />
  );
}

interface CombinationFormProps {
  workspace: Workspace;
  conflictId: string;
  /** The author of each side. */
  authors: string[];
  /** The whole text of each side. */
  versions: string[];
  onCancel: () => void;
}

/** Offers a side for each difference of a text conflict, and saves only the text that it shows. */
export function CombinationForm(props: CombinationFormProps) {
  const { workspace, conflictId, authors } = props;
  const [selectedSides, setSelectedSides] = useState<(number | null)[]>();
  const sides = selectedSides?.includes(null) ? undefined : selectedSides?.join();
  const result = useQuery(
    workspace,
    async () => {
      const path = `/conflicts/${conflictId}/combination`;
      return {
        sides,
        ...(await workspace.api.requestJson<Combination>("GET", path, { query: { sides } })),
      };
    },
    [sides],
    false,
  );
  if (!result.value) return <QueryStatus result={result} />;
  const { differences } = result.value;
  const combined = result.value.sides === sides ? result.value.combined : null;
  const selection = selectedSides ?? differences.map(({ changedSide }) => changedSide);
  return (
    <section class="combination" aria-label="Combined text">
      {differences.map(({ versions, changedSide }, index) => (
        <fieldset aria-label={`Difference ${index + 1}`}>
          {versions.map((version, side) => (
            <label>
              <input
                type="radio"
                name={`${conflictId}-${index}`}
                checked={selection[index] === side}
                onChange={() => setSelectedSides(selection.with(index, side))}
              />{" "}
              {version.value.trim() || version.value.includes("\u2029") ? (
                <q>{formatTexts(versions)[side]}</q>
              ) : (
                "nothing"
              )}{" "}
              <span class="detail">
                {changedSide === null
                  ? authors[side]
                  : side === changedSide && `changed by ${authors[side]}`}
              </span>
            </label>
          ))}
        </fieldset>
      ))}
      <QueryStatus result={result} />
      {combined && (
        <blockquote>
          <ComparedText text={formatTexts([combined])[0]!} versions={props.versions} />
        </blockquote>
      )}
      <p class="detail">
        {selection.includes(null)
          ? "Choose the words for each difference."
          : "Check that the changes are right together."}
      </p>
      <div class="card-actions">
        <ActionButton
          workspace={workspace}
          isPrimary
          isDisabled={!combined}
          action={(base) =>
            workspace.submitEdit(base, [{ op: "resolve", conflict: conflictId, ...combined! }])
          }
        >
          Save this text
        </ActionButton>
        <button class="button" onClick={props.onCancel}>
          Cancel
        </button>
      </div>
    </section>
  );
}
