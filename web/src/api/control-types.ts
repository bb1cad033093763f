/** The replies about comments, approvals and the checks before a release. */
import type { NodeLocation } from "./types";

export interface Message {
  id: string;
  author: string;
  timeMillis: number;
  text: string;
}

export interface CommentThread {
  id: string;
  location: NodeLocation;
  quote: string;
  /** With `to`, the present range. It is empty for a whole node, or if the text is deleted. */
  from: number;
  to: number;
  replacement?: string;
  isApplicable?: boolean;
  messages: Message[];
  resolution?: Message;
}

export interface Listing<Item> {
  items: Item[];
  totalCount: number;
  next: string | null;
}
