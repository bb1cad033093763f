import { h } from "preact";
import { useState } from "preact/hooks";
import type { LineChange, SectionReview } from "../../api/control-types";
import { PICTURE_TAG } from "../../page/pictures/element";
import { TextDiff } from "../review/change-list";
import { useQuery } from "../state/use-query";
import { formatAuthor, formatCount, formatTitle } from "../state/wording";
import type { Workspace } from "../state/workspace";
import { Pager, QueryStatus } from "../widgets/parts";

/** Shows the pictures that the `markup` of a line names. */
function LinePictures({ markup = "", caption }: { markup?: string; caption: string }) {
  return [...markup.matchAll(/ #picture="([0-9a-f]{64})"/g)].map(([, hash]) => (
    <figure>
      <figcaption class="detail">{caption}</figcaption>
      {h(PICTURE_TAG, { "data-blob": hash })}
    </figure>
  ));
}

function ChangeRow({ change: { before, after, movedAfter, authors } }: { change: LineChange }) {
  // The text of a table's grid describes its markup, which consists of ids.
  const isGrid = (after ?? before)!.markup.startsWith("grid ");
  const hasOtherMarkup = before && after && before.markup !== after.markup;
  const isWordless = !before?.text && !after?.text;
  const showsMarkup = isWordless || (hasOtherMarkup && before.text === after.text);
  const isInherited = (after ?? before)!.markup.startsWith("inherited ");
  const details = [
    isInherited && "From an enclosing section",
    movedAfter !== undefined &&
      !isGrid &&
      (movedAfter ? `Moved, now after “${movedAfter}”` : "Moved to the start"),
    hasOtherMarkup && before.text === after.text && "Formatting, position, picture or link changed",
    ...authors.map(formatAuthor),
  ];
  return (
    <li>
      <div class="change-content">
        {isGrid && before && after && before.text !== after.text ? (
          <>
            <div>
              <del>{before.text}</del>
            </div>
            <div>
              <ins>{after.text}</ins>
            </div>
          </>
        ) : (
          <TextDiff before={before?.text ?? ""} after={after?.text ?? ""} />
        )}
        <LinePictures markup={before?.markup} caption="Approved picture" />
        <LinePictures markup={after?.markup} caption="Current picture" />
      </div>
      <div class="detail">{details.filter(Boolean).join(" · ")}</div>
      {!isGrid && (showsMarkup || hasOtherMarkup) && (
        <details class="detail" open={isWordless}>
          <summary>Markup</summary>
          <TextDiff before={before?.markup ?? ""} after={after?.markup ?? ""} />
        </details>
      )}
    </li>
  );
}

/** `showsDrafts` includes the text of sections without a baseline. */
function ChangesPage({ review, showsDrafts }: { review: SectionReview; showsDrafts: boolean }) {
  return (
    <div class="approval-changes">
      {review.unapproved.map(({ section, obstacle, objections, hasBaseline, changes }) => (
        <section key={section.id} aria-label={formatTitle(section)}>
          <h3 class="list-heading">{formatTitle(section)}</h3>
          {obstacle && <p class="query-error">It cannot be approved: {obstacle}.</p>}
          {objections
            .filter(() => showsDrafts || section.id !== review.node)
            .map(({ verdict, author, reason }) => (
              <p class="query-error">
                {verdict === "rejected" ? "Rejected" : "Approval withdrawn"} by {author}: {reason}
              </p>
            ))}
          {hasBaseline ? (
            <ul class="change-list">
              {changes.map((change) => (
                <ChangeRow change={change} />
              ))}
            </ul>
          ) : showsDrafts ? (
            changes.map(({ after }) => (
              <>
                {after!.text && <p>{after!.text}</p>}
                <LinePictures markup={after!.markup} caption="Current picture" />
              </>
            ))
          ) : (
            <p class="detail">No comparison with an approved version is available.</p>
          )}
        </section>
      ))}
    </div>
  );
}

/** What an approval would newly cover. `review` is the first page; all others have its hash. */
export function ApprovalChanges({
  workspace,
  review,
  showsDrafts,
}: {
  workspace: Workspace;
  review: SectionReview;
  showsDrafts: boolean;
}) {
  const [cursors, setCursors] = useState<string[]>([]);
  const cursor = cursors.at(-1);
  const { value, error } = useQuery(
    workspace,
    async () => {
      if (cursor === undefined) return undefined;
      const page = await workspace.api.requestJson<SectionReview>(
        "GET",
        `/nodes/${review.node}/approval`,
        { query: { subsections: true, cursor } },
      );
      return { cursor, page };
    },
    [cursor],
    false,
  );
  const page = cursor === undefined ? review : value?.cursor === cursor ? value.page : undefined;
  const isCurrent = page?.hash === review.hash;
  return (
    <>
      {review.next && (
        <p>This covers {formatCount(review.unapprovedCount, "section")}, on several pages.</p>
      )}
      {!page ? (
        <QueryStatus result={{ error }} />
      ) : isCurrent ? (
        <ChangesPage key={cursor} review={page} showsDrafts={showsDrafts} />
      ) : (
        <p class="query-error">The content or its status has changed. Review it again.</p>
      )}
      <Pager cursors={cursors} next={isCurrent ? page.next : null} onChange={setCursors} />
    </>
  );
}
