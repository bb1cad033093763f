import "prosemirror-view/style/prosemirror.css";
import "./page.css";
import "./imported.css";
import type { MountPage } from "../page-contract";
import { SectionPage } from "./section-page";

export const mountPage: MountPage = (container, host) => new SectionPage(container, host);
