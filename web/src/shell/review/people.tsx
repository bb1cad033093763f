import { ComputerList } from "../people/devices";
import { RoleList } from "../people/role-list";
import { useQuery } from "../state/use-query";
import { Avatar } from "../widgets/avatar";
import { formatTitle } from "../state/wording";
import type { Workspace } from "../state/workspace";
import { NodeLink } from "../widgets/parts";

/** Who has the editor open and where, and which computers hold the manual. */
export function PeopleList({ workspace }: { workspace: Workspace }) {
  const people = workspace.presence.people.value;
  const sections = [...new Set(people.flatMap(({ section }) => section ?? []))].slice(0, 2000);
  const { value: locations } = useQuery(workspace, () => workspace.api.getLocations(sections), [
    sections.join(),
  ]);
  const locationsById = new Map(locations?.map((location) => [location?.id, location]));
  return (
    <>
      <section aria-label="People">
        <h3 class="list-heading">Working now</h3>
        {people.length === 0 && (
          <p class="detail">
            {workspace.status.value.online
              ? "Nobody else has the editor open."
              : "You cannot see others while you work offline."}
          </p>
        )}
        <ul class="people">
          {people.map(({ session, name, section }) => {
            const location = locationsById.get(section ?? "");
            return (
              <li key={session}>
                <Avatar name={name} />
                <div>
                  <div class="strong">{name}</div>
                  {location && (
                    <NodeLink workspace={workspace} node={location.id}>
                      {formatTitle(location)}
                    </NodeLink>
                  )}
                </div>
              </li>
            );
          })}
        </ul>
      </section>
      <ComputerList workspace={workspace} />
      <RoleList workspace={workspace} />
    </>
  );
}
