import "prosemirror-view/style/prosemirror.css";
import "./page.css";
import "./imported.css";
import type { MountPage } from "../common/page-contract";
import { SectionPage } from "./section-page";

export const mountPage: MountPage = (container, host) => new SectionPage(container, host);
