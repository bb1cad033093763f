import { h } from "preact";
import type { LineChange, SectionReview } from "../../api/control-types";
import { PICTURE_TAG } from "../../page/pictures/element";
import { TextDiff } from "../review/change-list";
import { formatAuthor, formatCount, formatTitle } from "../state/wording";

/** Shows the pictures that the `markup` of a line names. */
function LinePictures({ markup = "", caption }: { markup?: string; caption: string }) {
  return [...markup.matchAll(/ #picture="([0-9a-f]{64})"/g)].map(([, hash]) => (
    <figure>
      <figcaption class="detail">{caption}</figcaption>
      {h(PICTURE_TAG, { "data-blob": hash })}
    </figure>
  ));
}

function ChangeRow({ change: { before, after, authors } }: { change: LineChange }) {
  const hasOtherMarkup = before && after && before.markup !== after.markup;
  const isWordless = !before?.text && !after?.text;
  const showsMarkup = isWordless || (hasOtherMarkup && before.text === after.text);
  const isInherited = (after ?? before)!.markup.startsWith("inherited ");
  const details = [
    isInherited && "From an enclosing section",
    before &&
      after &&
      before.text === after.text &&
      (hasOtherMarkup ? "Formatting, position, picture or link changed" : "Order changed"),
    ...authors.map(formatAuthor),
  ];
  return (
    <li>
      <div class="change-content">
        <TextDiff before={before?.text ?? ""} after={after?.text ?? ""} />
        <LinePictures markup={before?.markup} caption="Approved picture" />
        <LinePictures markup={after?.markup} caption="Current picture" />
      </div>
      <div class="detail">{details.filter(Boolean).join(" · ")}</div>
      {(showsMarkup || hasOtherMarkup) && (
        <details class="detail" open={isWordless}>
          <summary>Markup</summary>
          <TextDiff before={before?.markup ?? ""} after={after?.markup ?? ""} />
        </details>
      )}
    </li>
  );
}

/** What an approval would newly cover. `showsDrafts` includes the text of sections without a baseline. */
export function ApprovalChanges({
  review,
  showsDrafts,
}: {
  review: SectionReview;
  showsDrafts: boolean;
}) {
  const omittedCount = review.unapprovedCount - review.unapproved.length;
  return (
    <div class="approval-changes">
      {review.unapproved.map(({ section, obstacle, hasBaseline, changes }) => (
        <section key={section.id} aria-label={formatTitle(section)}>
          <h3 class="list-heading">{formatTitle(section)}</h3>
          {obstacle && <p class="query-error">It cannot be approved: {obstacle}.</p>}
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
            <p class="detail">This computer has no approved version of it to compare with.</p>
          )}
        </section>
      ))}
      {omittedCount > 0 && (
        <p>And {formatCount(omittedCount, "further section")}, not shown here.</p>
      )}
    </div>
  );
}
