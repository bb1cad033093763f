# shellcheck shell=sh
# Defines require_node and require_chromium. Sourced in the root of the checkout.
# shellcheck source=bin/lib/install-tool.sh
. bin/lib/install-tool.sh

# Succeeds if npm and a Node.js that Vite supports are on PATH.
has_suitable_node() {
  command -v npm >/dev/null && node -e '
    const [major, minor] = process.versions.node.split(".").map(Number);
    process.exit(major > 22 || (major == 22 && minor >= 12) || (major == 20 && minor >= 19) ? 0 : 1)
  ' 2>/dev/null
}

find_node() {
  has_suitable_node || { use_installed_tool node && has_suitable_node; }
}

# Puts Node.js on PATH, after installing it if necessary, or fails with advice.
require_node() {
  find_node || install_tool node "Node.js 20.19, 22.12 or later" find_node && return
  echo "keel: building the browser editor needs npm and Node.js 20.19, 22.12 or later on PATH" \
    "(found: $(node --version 2>/dev/null || echo none)); see https://nodejs.org" >&2
  return 1
}

find_chromium() {
  for candidate in chromium chromium-browser google-chrome \
    /Applications/Chromium.app/Contents/MacOS/Chromium \
    "/Applications/Google Chrome.app/Contents/MacOS/Google Chrome"; do
    KEEL_CHROMIUM=$(command -v "$candidate") && export KEEL_CHROMIUM && return
  done
  return 1
}

# Exports KEEL_CHROMIUM, after installing Chromium if necessary, or fails with advice.
require_chromium() {
  [ -n "${KEEL_CHROMIUM:-}" ] || find_chromium || install_tool chromium Chromium find_chromium && return
  echo "keel: the browser tests need Chromium on PATH, or its path in KEEL_CHROMIUM" >&2
  return 1
}

find_firefox() {
  for candidate in firefox-esr firefox /Applications/Firefox.app/Contents/MacOS/firefox; do
    KEEL_FIREFOX=$(command -v "$candidate") && export KEEL_FIREFOX && return
  done
  return 1
}

# Exports KEEL_FIREFOX, after installing Firefox if necessary, or fails with advice.
require_firefox() {
  [ -n "${KEEL_FIREFOX:-}" ] || find_firefox || install_tool firefox Firefox find_firefox && return
  echo "keel: these tests need Firefox on PATH, or its path in KEEL_FIREFOX" >&2
  return 1
}
