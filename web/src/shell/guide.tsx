import { useEffect } from "preact/hooks";
import { preferences } from "./state/preferences";
import { IconButton } from "./widgets/icon";
import type { Workspace } from "./state/workspace";

interface Step {
  title: string;
  text: string;
  action?: { label: string; run: (workspace: Workspace) => unknown };
  /** The step ends by itself once this holds. Without it, the user ends the step. */
  isDone?: (workspace: Workspace) => boolean;
}

/** A section of the sample manual. */
const TOUR_SECTION = "Fuel injectors";
/** A step in it, which takes the caret: concurrent typing in a title would be a conflict. */
const TOUR_TEXT = "Draw the injector";

const STEPS: Step[] = [
  {
    title: "Meet a colleague",
    text: "Each link that keel demo printed is another computer with its own copy of the manual. Open the second link in a window beside this one.",
    isDone: ({ presence }) => presence.people.value.length > 0,
  },
  {
    title: "Type together",
    text: `Open “${TOUR_SECTION}” in both windows and type in its steps. Each window shows the other's cursor and text at once.`,
    action: {
      label: "Open the section",
      async run({ api, navigation }) {
        const [hit] = (await api.searchManual(`"${TOUR_TEXT}"`, 1)).items;
        if (hit) navigation.navigateTo(hit.id, true);
      },
    },
  },
  {
    title: "Leave the network",
    text: "Turn on “Work offline” at the top right, as if you were taking this laptop aboard.",
    isDone: ({ status }) => !status.value.online,
  },
  {
    title: "Disagree",
    text: "Change a number here, and the same number to something else in the other window. You can also move a section here and delete its new chapter there.",
  },
  {
    title: "Come back",
    text: "Turn “Work offline” off. Both windows merge, and show the same manual within a moment.",
    isDone: ({ status }) => status.value.online,
  },
  {
    title: "Review",
    text: "Nothing was lost. Where two edits disagreed, Conflicts shows who did what, and one click settles it for everyone.",
    action: { label: "Show conflicts", run: ({ panel }) => (panel.value = "conflicts") },
  },
];

/** The tour that the first link of `keel demo` starts. */
export function Guide({ workspace }: { workspace: Workspace }) {
  const { guideStep } = preferences;
  const index = Number.parseInt(guideStep.value);
  const step = STEPS[index];
  const isLast = index === STEPS.length - 1;
  const advance = () => (guideStep.value = isLast ? "" : String(index + 1));
  const isDone = step?.isDone?.(workspace) ?? false;
  useEffect(() => {
    if (isDone) advance();
  }, [isDone, index]);
  if (!step) return null;
  const { action } = step;
  return (
    <section id="guide" class="guide" aria-label="Guided tour">
      <div aria-live="polite">
        <strong>{step.title}</strong>{" "}
        <span class="detail">
          Step {index + 1} of {STEPS.length}
        </span>
        <p>{step.text}</p>
      </div>
      {action && (
        <button
          class="button"
          onClick={() => workspace.feedback.runAction(() => action.run(workspace))}
        >
          {action.label}
        </button>
      )}
      {!step.isDone && (
        <button class="button primary" onClick={advance}>
          {isLast ? "Finish" : "Next"}
        </button>
      )}
      <IconButton icon="close" label="End the tour" onClick={() => (guideStep.value = "")} />
    </section>
  );
}
