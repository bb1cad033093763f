import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";

function findChromium(): string {
  const candidates = (process.env.PATH ?? "")
    .split(delimiter)
    .flatMap((directory) =>
      ["chromium", "chromium-browser", "google-chrome"].map((name) => join(directory, name)),
    );
  const executable = process.env.KEEL_CHROMIUM ?? candidates.find((path) => existsSync(path));
  if (!executable) {
    throw new Error("The browser tests need Chromium on PATH, or its path in KEEL_CHROMIUM.");
  }
  return executable;
}

const DISABLED_FEATURES = [
  // Each window would start a process for the address bar's popups: over a second of CPU time.
  "WebUIOmniboxPopup,WebUIOmniboxAimPopup",
  // Chromium reads only the last --disable-features, so these repeat Playwright's.
  "AvoidUnnecessaryBeforeUnloadCheckSync,DestroyProfileOnBrowserClose,HttpsUpgrades,LensOverlay",
  "HttpsFirstBalancedModeAutoEnable,MediaRouter,PaintHolding,SuppressFullscreenFromUnfocusedView",
  "ThirdPartyStoragePartitioning,AvoidCorsURLLoaderRestartOnRedirect,OptimizationHints",
  "NetworkTimeServiceQuerying,AimEnabled,PreconnectToSearch",
];

/** The system's Chromium, without its background traffic. */
export const launchOptions = {
  executablePath: findChromium(),
  args: [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    `--disable-features=${DISABLED_FEATURES.join()}`,
  ],
};
