import { getColor } from "../state/presence";
import { formatNames } from "../state/wording";

export function Avatar({ name }: { name: string }) {
  const initials = name
    .trim()
    .split(/\s+/)
    .slice(0, 2)
    .map((word) => [...word][0]);
  return (
    <span class="avatar" style={{ background: getColor(name) }} aria-hidden="true">
      {initials.join("").toUpperCase()}
    </span>
  );
}

/** The first few of `names`, and a count of the others. */
export function AvatarGroup({ names, limit }: { names: readonly string[]; limit: number }) {
  if (names.length === 0) return null;
  const label = `${formatNames(names)} ${names.length === 1 ? "is" : "are"} here`;
  return (
    <span class="avatar-group" role="img" aria-label={label} title={label}>
      {names.slice(0, limit).map((name) => (
        <Avatar name={name} />
      ))}
      {names.length > limit && <span class="avatar-overflow">+{names.length - limit}</span>}
    </span>
  );
}
