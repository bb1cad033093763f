/** The toolbars and the banner for deleted or incomplete content. */
import type { NodeId } from "../../api/types";
import { findCell } from "../commands/table-commands";
import { ACTION_GROUPS, TABLE_ACTION_GROUPS, type Action, type ActionContext } from "./actions";

export interface Banner {
  tone: "deleted" | "retained";
  node: NodeId;
  message: string;
  restore: () => void;
}

/** Without the right to edit, only the actions that change nothing remain. */
function isPermitted(action: Action, { editor }: ActionContext): boolean {
  return editor.view.editable || !!action.isReadOnly;
}

function isActionEnabled(action: Action, context: ActionContext): boolean {
  return (
    isPermitted(action, context) && (action.isEnabled?.(context) ?? context.editor.caret !== null)
  );
}

/** Returns a value that changes whenever the toolbar's appearance does. */
export function describeToolbar(context: ActionContext, banner: Banner | null): string {
  const { caret } = context.editor;
  const isInTable = caret !== null && findCell(context.session.model, caret.node) !== undefined;
  const groups = [...ACTION_GROUPS, ...(isInTable ? Object.values(TABLE_ACTION_GROUPS) : [])];
  const states = groups
    .flat()
    .map((action) => [isActionEnabled(action, context), action.isPressed?.(context)]);
  return JSON.stringify([states, banner]);
}

/** One tab stop; the arrows move between buttons, and Escape returns to the text. */
export function Toolbar({ context, banner }: { context: ActionContext; banner: Banner | null }) {
  const { editor, session } = context;
  const { caret } = editor;
  const handleKey = (event: KeyboardEvent) => {
    const toolbar = event.currentTarget as HTMLElement;
    const buttons = [...toolbar.querySelectorAll("button")];
    const distance = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
    const index = buttons.indexOf(event.target as HTMLButtonElement);
    if (distance) buttons.at((index + distance) % buttons.length)?.focus();
    if (event.key === "Escape") editor.view.focus();
  };
  const renderButton = (action: Action) => {
    const isEnabled = isActionEnabled(action, context);
    const key = action.key?.replace("Mod", "Ctrl").replaceAll("-", "+").replace(/.$/, toUpperCase);
    return (
      <button
        key={action.name}
        class="button quiet"
        tabIndex={action === ACTION_GROUPS[0]![0] ? 0 : -1}
        title={key ? `${action.name} (${key})` : action.name}
        aria-label={action.name}
        aria-pressed={action.isPressed?.(context)}
        aria-disabled={!isEnabled}
        onMouseDown={(event) => event.preventDefault()}
        onClick={() => {
          editor.view.focus();
          if (isPermitted(action, context) && (action.isEnabled?.(context) ?? true))
            action.run(context);
        }}
      >
        {action.symbol ?? action.name}
      </button>
    );
  };
  return (
    <>
      <div role="toolbar" aria-label="Editing" onKeyDown={handleKey}>
        <div class="page-toolbar">
          {ACTION_GROUPS.map((group) => (
            <div class="page-toolbar-group">{group.map(renderButton)}</div>
          ))}
        </div>
        {caret && findCell(session.model, caret.node) && (
          <div class="page-toolbar page-table-toolbar">
            {Object.entries(TABLE_ACTION_GROUPS).map(([name, group]) => (
              <div class="page-toolbar-group">
                {name && <span>{name}</span>}
                {group.map(renderButton)}
              </div>
            ))}
          </div>
        )}
      </div>
      {banner && (
        <div class={`page-banner ${banner.tone}`} role="alert" data-testid="page-banner">
          <span>{banner.message}</span>
          <button class="button" onClick={banner.restore}>
            Restore
          </button>
        </div>
      )}
    </>
  );
}

const toUpperCase = (text: string) => text.toUpperCase();
