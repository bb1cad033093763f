/** Outlines on a 16 by 16 grid. */
const PATHS = {
  chevron: "M6 4l4 4-4 4",
  back: "M13 8H3M7 4L3 8l4 4",
  tag: "M2.500 2.500h5.200l6 6-5.200 5.200-6-6zM5.300 5.200v.1",
  printer: "M4.500 6V2.500h7V6M4.500 11.500H2V6h12v5.500h-2.500M4.500 9.500h7v4h-7z",
  comment: "M2.500 3h11v8H7.500l-3 2.500V11h-2z",
  plus: "M8 3v10M3 8h10",
  more: "M3.500 7.500v1M8 7.500v1M12.500 7.500v1",
  close: "M4 4l8 8M12 4l-8 8",
  check: "M3 8.500l3.200 3.200L13 4.800",
  search: "M7 2.500a4.500 4.500 0 100 9 4.500 4.500 0 000-9zM10.400 10.400L14 14",
  link: "M6.500 9.500l3-3M7 4.500l1-1a3 3 0 014.500 4.500l-1 1M9 11.500l-1 1A3 3 0 013.500 8l1-1",
  clock: "M8 2a6 6 0 100 12A6 6 0 008 2zM8 5v3.200l2.200 1.300",
  warning: "M8 2.200l6.200 11H1.800zM8 6.500v3M8 11.300v.1",
  conflict: "M4 2v3.500L8 9v5M12 2v3.500L8 9",
  undo: "M5.500 3L2.500 6l3 3M2.800 6H10a3.500 3.500 0 010 7H6",
  replace: "M2.500 5h10M10 2.500L12.500 5 10 7.500M13.500 11h-10M6 8.500L3.500 11 6 13.500",
  archive: "M2 3h12v3H2zM3 6v7h10V6M6.500 8.500h3",
  people:
    "M6 3a2.200 2.200 0 100 4.400A2.200 2.200 0 006 3zM1.800 13a4.200 3.800 0 018.400 0M10.500 3.300a2.200 2.200 0 010 3.900M12 9.700c1.400.6 2.200 1.700 2.200 3.300",
  sync: "M13 6.500A5.200 5.200 0 003.500 5M3 9.500a5.200 5.200 0 009.500 1.500M3.200 2.500v2.800H6M12.800 13.500v-2.800H10",
  computer: "M3 3.500h10v7H3zM1.500 13h13",
  upload: "M8 11V3M4.800 6L8 2.800 11.200 6M3 13.500h10",
  help: "M8 1.800a6.200 6.200 0 100 12.400A6.200 6.200 0 008 1.800zM6.200 6.300a1.850 1.850 0 112.800 1.600c-.6.400-1 .7-1 1.300M8 11.200v.1",
  text: "M3 4.500h10M3 8h10M3 11.500h6",
  table: "M2.500 3.500h11v9h-11zM2.500 6.500h11M6.500 3.500v9",
  steps: "M6.500 4.500H13M6.500 8H13M6.500 11.500H13M3 4.500h.5M3 8h.5M3 11.500h.5",
};

export type IconName = keyof typeof PATHS;

export function Icon({ name }: { name: IconName }) {
  return (
    <svg class={`icon icon-${name}`} viewBox="0 0 16 16" aria-hidden="true">
      <path d={PATHS[name]} />
    </svg>
  );
}

export function IconButton(props: {
  icon: IconName;
  label: string;
  onClick: (event: MouseEvent) => void;
}) {
  return (
    <button
      type="button"
      class="button quiet"
      title={props.label}
      aria-label={props.label}
      onClick={props.onClick}
    >
      <Icon name={props.icon} />
    </button>
  );
}
