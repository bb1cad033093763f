/** Writes and imports the files that carry edits to a computer without a network. */
import { useEffect, useRef, useState } from "preact/hooks";
import type { ApiClient, RequestOptions } from "../../api/client";
import type { Device } from "../../api/types";
import { saveFile } from "../widgets/save-file";
import { describeError, formatCount, formatTime } from "../state/wording";
import type { Workspace } from "../state/workspace";

/** A multiple of the peer's segment size, within its limit for a request body. */
const SLICE_BYTES = 8 << 20;
/** Base64 makes a part a third larger, and many mail servers accept 10 MB. */
const EMAIL_PART_BYTES = 7_000_000;
/** Chromium drops downloads that start more than ten at a time. */
const DOWNLOAD_INTERVAL_MILLIS = 200;

interface ExchangeJob {
  id: string;
  done: boolean;
  deviceName: string;
  since: string | null;
  parts: { name: string }[];
  written: string;
  hasNewEdits: boolean;
}

interface Message {
  text: string;
  isError?: boolean;
}

async function runJob(api: ApiClient, path: string, query: RequestOptions["query"]) {
  let job = await api.requestJson<ExchangeJob>("POST", path, { query });
  while (!job.done) job = await api.requestJson<ExchangeJob>("GET", `/exchange/jobs/${job.id}`);
  return job;
}

async function writeFile(api: ApiClient, device: string, partBytes?: number): Promise<Message[]> {
  const job = await runJob(api, "/exchange/exports", { device, partBytes });
  for (const [index, { name }] of job.parts.entries()) {
    const query = { part: index + 1 };
    const response = await api.sendRequest("GET", `/exchange/exports/${job.id}`, { query });
    saveFile(await response.blob(), name);
    await new Promise((resolve) => setTimeout(resolve, DOWNLOAD_INTERVAL_MILLIS));
  }
  const content = job.since
    ? `what ${job.deviceName} lacked ${formatTime(Date.parse(job.since))}`
    : `the whole manual, since no reachable computer knows what ${job.deviceName} has`;
  return [{ text: `Downloaded ${formatCount(job.parts.length, "file")} with ${content}.` }];
}

/** Returns the id that all parts of its file have. */
async function uploadFile(api: ApiClient, file: File): Promise<string> {
  let fileId: string | null = null;
  for (let start = 0; start < file.size; start += SLICE_BYTES) {
    const content = file.slice(start, start + SLICE_BYTES);
    const reply = await api.requestJson<{ file: string | null }>("POST", "/exchange/segments", {
      content,
    });
    fileId = reply.file ?? fileId;
  }
  if (fileId === null) throw new Error("It is damaged, truncated or no exchange file.");
  return fileId;
}

async function importFiles(api: ApiClient, files: File[]): Promise<Message[]> {
  const messages: Message[] = [];
  const reportFailure = (name: string, error: unknown) =>
    messages.push({ text: `${name}: ${describeError(error)}`, isError: true });
  const namesById = new Map<string, string>();
  for (const file of files) {
    await uploadFile(api, file).then(
      (id) => namesById.set(id, file.name),
      (error: unknown) => reportFailure(file.name, error),
    );
  }
  const failures = new Map<string, unknown>();
  // One file may have the edits on which another builds.
  for (let previousCount = -1; previousCount !== namesById.size;) {
    previousCount = namesById.size;
    for (const file of [...namesById.keys()]) {
      try {
        const { deviceName, written, hasNewEdits } = await runJob(api, "/exchange/imports", {
          file,
        });
        const text = `Imported the file that ${deviceName} wrote ${formatTime(Date.parse(written))}.`;
        messages.push({ text: hasNewEdits ? text : `${text} It had no new edit.` });
        namesById.delete(file);
      } catch (error) {
        failures.set(file, error);
      }
    }
  }
  namesById.forEach((name, file) => reportFailure(name, failures.get(file)));
  return messages;
}

export function ExchangeFiles({ workspace, devices }: { workspace: Workspace; devices: Device[] }) {
  const { api, feedback } = workspace;
  const [device, setDevice] = useState("");
  const [hasParts, setHasParts] = useState(false);
  /** Null while a job runs. */
  const [messages, setMessages] = useState<Message[] | null>([]);
  const [isOpen, setOpen] = useState(false);
  const isShown = useRef(false);
  useEffect(() => {
    isShown.current = isOpen;
    return () => void (isShown.current = false);
  }, [isOpen]);
  const showMessages = (outcome: Message[]) => {
    setMessages(outcome);
    for (const { text, isError } of isShown.current ? [] : outcome)
      feedback.showNotice({ message: text, tone: isError ? "error" : "info", isPersistent: true });
  };
  const showOutcome = (outcome: Promise<Message[]>) => {
    setMessages(null);
    outcome.then(showMessages, (error: unknown) =>
      showMessages([{ text: describeError(error), isError: true }]),
    );
  };
  return (
    <details class="exchange-files" onToggle={(event) => setOpen(event.currentTarget.open)}>
      <summary>Exchange edits by file</summary>
      {isOpen && (
        <>
          <label class="form-field">
            <span>Write a file for</span>
            <select
              class="text-field"
              value={device}
              onChange={(event) => setDevice(event.currentTarget.value)}
            >
              <option value="">Choose a computer…</option>
              {devices.map(({ id, name }) => (
                <option key={id} value={id}>
                  {name} ({id.slice(0, 8)})
                </option>
              ))}
            </select>
          </label>
          <div>
            <label class="check-field">
              <input type="checkbox" checked={hasParts} onChange={() => setHasParts(!hasParts)} />{" "}
              In parts for e-mail
            </label>
          </div>
          <button
            class="button"
            disabled={!device || !messages}
            onClick={() =>
              showOutcome(writeFile(api, device, hasParts ? EMAIL_PART_BYTES : undefined))
            }
          >
            Write file
          </button>
          <label class="form-field">
            <span>Import files</span>
            <input
              type="file"
              multiple
              disabled={!messages}
              onChange={({ currentTarget: input }) => {
                showOutcome(importFiles(api, [...(input.files ?? [])]));
                input.value = "";
              }}
            />
          </label>
          {(messages ?? [{ text: "Working…" }]).map(({ text, isError }, index) => (
            <p
              key={index}
              class={isError ? "query-error" : "detail"}
              role={isError ? "alert" : "status"}
            >
              {text}
            </p>
          ))}
        </>
      )}
    </details>
  );
}
