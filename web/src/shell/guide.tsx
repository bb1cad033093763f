import { useEffect } from "preact/hooks";
import type { PeopleReply } from "../api/people-types";
import { preferences } from "./state/preferences";
import { IconButton } from "./widgets/icon";
import { ActionButton } from "./widgets/parts";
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

const SAMPLE_PASSPHRASE = "keel demo";
const SAMPLE_PEOPLE = { "Ben Holm": ["approver", "publisher"], "Ada Berg": ["author"] };

async function openTourSection({ api, navigation }: Workspace): Promise<void> {
  const [hit] = (await api.searchManual(`"${TOUR_TEXT}"`, 1)).items;
  if (hit) navigation.navigateTo(hit.id, true);
}

/** Enrols them on this computer, unless an earlier tour has. The last stays signed in. */
async function addSamplePeople(workspace: Workspace): Promise<void> {
  await workspace.page?.waitUntilSaved();
  const { items } = await workspace.api.requestJson<PeopleReply>("GET", "/people");
  for (const [name, roles] of Object.entries(SAMPLE_PEOPLE)) {
    if (items.some((person) => person.name === name)) {
      await switchPerson(workspace, name);
      continue;
    }
    const body = { name, roles, adminKey: preferences.demoKey.value };
    const { code } = await workspace.api.requestJson<{ code: string }>("POST", "/people", { body });
    await workspace.account.signIn("/enrolments", { code, passphrase: SAMPLE_PASSPHRASE });
  }
  await openTourSection(workspace);
  workspace.panel.value = "approvals";
}

async function switchPerson(workspace: Workspace, name: string): Promise<void> {
  const { items } = await workspace.api.requestJson<PeopleReply>("GET", "/people");
  const person = items.find((each) => each.name === name)?.id;
  await workspace.account.signIn("/sign-in", { person, passphrase: SAMPLE_PASSPHRASE });
  workspace.panel.value = "approvals";
}

/** They need the administrator key. */
const APPROVAL_STEPS: Step[] = [
  {
    title: "Add people",
    text: "With people, every edit needs a sign-in and names its verified author. This adds an author and an approver for good, and signs you in as the author, Ada.",
    action: { label: "Add sample people", run: addSamplePeople },
    isDone: ({ account }) => account.name.value === "Ada Berg" && account.hasRole("author"),
  },
  {
    title: "Approve",
    text: `Press “Request approval” in the panel. Then sign in as the approver, Ben, and press “Approve”. The passphrase is “${SAMPLE_PASSPHRASE}”.`,
    action: { label: "Sign in as Ben", run: (workspace) => switchPerson(workspace, "Ben Holm") },
  },
  {
    title: "Change what was approved",
    text: "Sign in as Ada and change a number. Every window now says “Changed since approval”, and the panel shows what changed and who did it.",
    action: { label: "Sign in as Ada", run: (workspace) => switchPerson(workspace, "Ada Berg") },
  },
];

const STEPS: Step[] = [
  {
    title: "Meet a colleague",
    text: "Each link that keel demo printed is another computer with its own copy of the manual. Open the second link in a window beside this one.",
    isDone: ({ presence }) => presence.people.value.length > 0,
  },
  {
    title: "Type together",
    text: `Open “${TOUR_SECTION}” in both windows and type in its steps. Each window shows the other's cursor and text at once.`,
    action: { label: "Open the section", run: openTourSection },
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
  const { guideStep, demoKey } = preferences;
  const steps = demoKey.value === "" ? STEPS : [...STEPS, ...APPROVAL_STEPS];
  const endTour = () => (guideStep.value = demoKey.value = "");
  const index = Number.parseInt(guideStep.value);
  const step = steps[index];
  const isLast = index === steps.length - 1;
  const advance = () => (isLast ? endTour() : (guideStep.value = String(index + 1)));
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
          Step {index + 1} of {steps.length}
        </span>
        <p>{step.text}</p>
      </div>
      {action && (
        <ActionButton
          key={index}
          workspace={workspace}
          action={() => Promise.resolve(action.run(workspace))}
        >
          {action.label}
        </ActionButton>
      )}
      {!step.isDone && (
        <button class="button primary" onClick={advance}>
          {isLast ? "Finish" : "Next"}
        </button>
      )}
      <IconButton icon="close" label="End the tour" onClick={endTour} />
    </section>
  );
}
