/** A seeded generator (Lehmer's, with the MINSTD multiplier). */
export class Random {
  private state: number;

  constructor(seed: number, stream = 0) {
    this.state = 1 + 7919 * seed + 104_729 * stream;
  }

  drawIndex(count: number): number {
    this.state = (this.state * 48271) % 2147483647;
    return Math.floor(this.state / 97) % count;
  }

  drawItem<Item>(items: readonly Item[]): Item {
    return items[this.drawIndex(items.length)]!;
  }
}

/** Returns the seeds in KEEL_SEEDS, such as "7" or "3-20,38", or else those in `defaultRanges`. */
export function listSeeds(defaultRanges: string): number[] {
  return (process.env.KEEL_SEEDS ?? defaultRanges).split(",").flatMap((range) => {
    const [first, last = first!] = range.split("-").map(Number);
    return Array.from({ length: last - first! + 1 }, (_, index) => first! + index);
  });
}
