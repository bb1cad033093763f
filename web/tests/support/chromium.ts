import { findExecutable } from "./executable";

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
  executablePath: findExecutable("KEEL_CHROMIUM", [
    "chromium",
    "chromium-browser",
    "google-chrome",
  ]),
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
