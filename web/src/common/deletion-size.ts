/** The size of a deletion in the outline or the page. */
import type { ApiClient } from "../api/client";
import type { NodeId } from "../api/types";
import { retryUntilAnswered } from "../api/scheduling";

export const MIN_CONFIRMED_NODE_COUNT = 100;

export interface DeletionSize {
  nodeCount: number;
  wordCount: number;
  /** Present once confirmed: the version at which the user began the deletion. */
  baseVersion?: string;
}

/** The counts exclude the subtrees `unloadedRoots`, whose size only the peer knows. */
export interface Deletion extends DeletionSize {
  unloadedRoots: NodeId[];
}

export async function measureDeletion(api: ApiClient, deletion: Deletion): Promise<DeletionSize> {
  const sizes = await Promise.all(
    deletion.unloadedRoots.map((id) =>
      retryUntilAnswered(() => api.requestJson<DeletionSize>("GET", `/nodes/${id}/size`)),
    ),
  );
  return sizes.reduce(
    (sum, size) => ({
      nodeCount: sum.nodeCount + size.nodeCount,
      wordCount: sum.wordCount + size.wordCount,
    }),
    deletion,
  );
}
