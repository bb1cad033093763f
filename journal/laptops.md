# Starting at logon, the Windows archive, and Firefox

## Problem

An engineer had to keep a terminal open, and copy a URL from it. The Windows archive could be built only on Windows, and the editor was tested in one browser.

## Logon and shortcut

| System | Chosen | Not built |
| --- | --- | --- |
| Linux | An XDG autostart entry that runs `keel serve` | A systemd user unit would restart a failed peer, but needs a user manager, and a desktop entry is needed anyway. |
| macOS | A launchd agent that runs `keel serve`, and an application bundle around a script | `KeepAlive` would restart a peer every 10 s for as long as another one holds the directory. |
| Windows | Two `.lnk` files, written by the shell's `IShellLinkW` through the foreign function API | PowerShell and the script host are often disabled on managed laptops. A `.lnk` writer of our own could not be checked against Windows. |

- Nothing restarts a failed peer by itself, but the shortcut does: `keel open` starts one if none answers.
- The browser gets an owner-only file that redirects, since a URL on its command line would show the token to other users.
- A shortcut has no terminal, so a failure opens as a page.
- `keel install` starts the peer before it writes an entry, so it never installs options that fail.
- A peer that waits for an invitation has no endpoint. `join.html` names its process, which counts only if it is older than the file.

## The Windows archive

The first plan was `jlink` with the Windows JDK's JMOD files. That needs a `jlink` of the same version, and Temurin 25 has no such files. The script
copies the JDK without its development files instead: 152 MB as a zip file, against 123 MB for the linked Linux archive. It has no ahead-of-time cache.

No Windows JDK 25 was available. The trial used Zulu 24.0.2 under Wine 8.0, with the version in its `release` file and in Keel's class files changed, and unknown JVM options ignored.

| Step | Result |
| --- | --- |
| `keel.cmd --version`, from a directory with a space and `&` | Works |
| HTML export of a data directory from Linux | The same bytes as on Linux |
| The shortcuts, written by a small driver class, for `R&D` and for Cyrillic and Chinese names | The files hold the arguments. The logon link for `R&D` passed them to a stub `keel.cmd`. |
| `keel uninstall` | Removes both |
| `keel init`, `install` and `serve` | Not run to their end: the JVM crashes in `NetworkInterface.getAll`, apparently on a function that this Wine lacks. `SecureRandom` calls it. |

## Firefox

| Option | Result |
| --- | --- |
| New tests with puppeteer-core | Not built: it would repeat the existing tests and their helpers. |
| The existing tests, with Playwright 1.66 over WebDriver BiDi | Every context fails on `emulation.setMediaFeaturesOverride`, which Firefox ESR 153 lacks. |
| **The same with Playwright 1.64.1,** in `web/firefox` | 78 tests pass, in 2.5 minutes with 4 workers. |

They found two faults:

- **The reply to `GET /events` did not arrive until its first byte,** and there was none until an edit. The editor reads the page again on connecting,
  so it could miss an edit from just before. The stream now starts with empty lines.
- **A deferred arrow key moved too far.** Keys that are pressed during an undo are repeated with `Selection.modify`. From a selection, Firefox moves one
  character past its end, so "50", Right, Backspace, "5" gave "505Nm" instead of "55 Nm". It also ignores `documentboundary`. Both cases now set the selection directly.

Most other failures came from the driver: only the active window moves its caret, and the headless clipboard drops custom types (that test passes under Xvfb).
The tests with scripted clipboard content, drags, taps and downloads, and some with two windows, are left out without proof that the driver alone is the cause.
