/** The form: it verifies a selected proof file, or else fetches a proof. */

import {
  type Client,
  type Holding,
  MAX_LARGE_DOCUMENT_BYTES,
  UnavailableError,
} from "vidalia-client";

import {
  type ProofFile,
  type Query,
  REGISTRY_KIND,
  checkProof,
  isBlockQuery,
  parseProofFile,
} from "./checks.js";
import { FormError, type Verdict, describeFailure, getReceiptNumber } from "./descriptions.js";
import { diagnoseOutage } from "./diagnosis.js";
import { getElement, getInput, readFile, setText, watchFileInput } from "./dom.js";
import { findNumberedReceipt } from "./number-search.js";
import { hideResult, showVerdict, showView } from "./result.js";
import { getCurrentTimeMs } from "./time.js";
import { parseInteger, parseRegistryId, parseTypedAccount } from "./typed-ids.js";
import type { View } from "./views.js";

/** A live read of a receipt ends sooner, unless something is wrong. */
const DIAGNOSIS_DELAY_MS = 4_500;
/** The delay before a read that has failed in an outage is repeated. */
const RETRY_DELAY_MS = 1_000;

function readField<T>(id: string, parseText: (text: string) => T): T | undefined {
  const text = getInput(id).value.trim();
  try {
    return text === "" ? undefined : parseText(text);
  } catch (cause) {
    throw new FormError(`Correct “${text}”: ${(cause as Error).message}.`, { cause });
  }
}

/** The subject never comes from the file, which could be the valid proof of another one. */
function readRequiredField<T>(id: string, parseText: (text: string) => T, description: string): T {
  const value = readField(id, parseText);
  if (value === undefined) throw new FormError(`Enter the ${description} that you expect.`);
  return value;
}

function parseRequestId(text: string): string {
  if (!/^[0-9a-f]{64}$/i.test(text)) throw new RangeError("a request id has 64 hexadecimal digits");
  return text.toLowerCase();
}

function parseTimeMs(text: string): number {
  const timeMs = Date.parse(text);
  if (!(timeMs <= getCurrentTimeMs())) throw new RangeError("the time is in the future");
  return timeMs;
}

function readTimeMs(): number | undefined {
  if (getInput("time").validity.badInput)
    throw new FormError("Complete the date and time, or clear them.");
  return readField("time", parseTimeMs);
}

function delay(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/** `found` is the only receipt with the entered number, and stands in for an empty registry id. */
function readForm(found?: Holding): Query {
  const subject = getInput("subject").value;
  if (subject === "request")
    return {
      subject,
      requestId: readRequiredField("request", parseRequestId, "id of the request"),
    };
  const period = readField("period", parseInteger);
  const isPast = period !== undefined;
  if (subject === "portfolio")
    return {
      subject,
      period,
      isPast,
      owner: readRequiredField("owner", parseTypedAccount, "account"),
    };
  const receipt =
    found?.receipt.id ??
    readRequiredField("receipt", parseRegistryId, "registry id of the receipt");
  const [holder, atMs] = [readField("holder", parseTypedAccount), readTimeMs()];
  return {
    subject: "receipt",
    expectation: { receipt, period, ...(holder !== undefined && { holder }) },
    needsHistory: getInput("history").checked || atMs !== undefined,
    account: readField("pledgee", parseTypedAccount),
    receiptNumber: found ? getReceiptNumber(found.terms) : readField("receipt-number", String),
    site: readField("site", parseInteger),
    hasHolder: holder !== undefined,
    isPast,
    atMs,
  };
}

/** Names the conditions that apply in the summary, which stays visible while they are collapsed. */
function showConditions(): void {
  const conditions = ["time", "holder", "period"].flatMap((id) => {
    const input = getInput(id);
    const value = input.value.trim();
    const text = id === "time" ? value.replace("T", " ") : value;
    return text === "" || input.closest("label")?.hidden ? [] : `${id} ${text}`;
  });
  setText("conditions", conditions.length === 0 ? "" : `: ${conditions.join(", ")}`);
}

function selectSubject(subject: string): void {
  getInput("subject").value = subject;
  document.querySelectorAll<HTMLElement>("[data-subjects]").forEach((element) => {
    element.hidden = !element.dataset.subjects?.includes(subject);
  });
}

function watchDrops(handleFile: (file: File) => Promise<void>): void {
  const setDragging = (isDragging: boolean) =>
    document.body.classList.toggle("dragging", isDragging);
  document.addEventListener("dragover", (event) => {
    event.preventDefault();
    setDragging(true);
  });
  document.addEventListener("dragleave", () => setDragging(false));
  document.addEventListener("drop", (event) => {
    setDragging(false);
    const file = event.dataTransfer?.files[0];
    if (file === undefined) return;
    event.preventDefault();
    void handleFile(file);
  });
}

function rememberAccounts(groupKey: string): void {
  const storageKeys = {
    pledgee: `vidalia-account-${groupKey}`,
    owner: `vidalia-owner-${groupKey}`,
  };
  try {
    for (const [id, key] of Object.entries(storageKeys)) {
      const input = getInput(id);
      input.value = localStorage.getItem(key) ?? localStorage.getItem(storageKeys.pledgee) ?? "";
      input.addEventListener("input", () => localStorage.setItem(key, input.value));
    }
  } catch {
    // The browser blocks storage, so the accounts are not remembered.
  }
}

function describeUnsupportedFile(kind: string): Verdict {
  const isPinned = getElement("forget-registry").hidden;
  const advice =
    kind === REGISTRY_KIND
      ? `This page already has a registry. To use another, ${isPinned ? "" : "press “Forget this registry” at the top, or "}use a page that was built for it.`
      : "This page checks proofs of receipts, titles, portfolios and requests; use the wallet, the command line or a client library for other files.";
  return {
    tone: "neutral",
    title: `This file looks like ${kind}`,
    message: `Nothing is verified. ${advice}`,
  };
}

export class VerificationForm {
  #file: ProofFile | undefined;
  /** Changes with each input, so that a late answer is not shown beside other inputs. */
  #revision = 0;

  constructor(readonly client: Client) {}

  watchEvents(): void {
    const handleFile = async (file: File) => {
      const content = parseProofFile(await readFile(file, MAX_LARGE_DOCUMENT_BYTES));
      selectSubject(content.subject);
      this.#setFile(file.name, content);
      await this.#runCheck();
    };
    rememberAccounts(this.client.registry.group_public_key);
    getElement("check-now").addEventListener("click", () => {
      getInput("period").value = "";
      this.#setFile("", undefined);
      void this.#runCheck();
    });
    watchFileInput("proof-file", handleFile);
    watchDrops(handleFile);
    selectSubject(getInput("subject").value);
    getElement("subject").addEventListener("change", () => {
      selectSubject(getInput("subject").value);
      this.#setFile("", undefined);
    });
    getElement("remove-file").addEventListener("click", () => this.#setFile("", undefined));
    getElement("form").addEventListener("input", () => this.#discardResult());
    getElement("form").addEventListener("submit", (event) => {
      event.preventDefault();
      void this.#runCheck();
    });
  }

  #discardResult(): number {
    hideResult();
    showConditions();
    return ++this.#revision;
  }

  #setFile(name: string, content: ProofFile | undefined): void {
    this.#discardResult();
    this.#file = content;
    setText("file-name", content ? name : "Or drop or select a proof file");
    setText("verify", content ? "Verify the file" : "Fetch and verify");
    getElement("remove-file").hidden = !content;
  }

  /** Returns the receipt with the warehouse's number, if the user has entered only that. */
  async #searchNumber(): Promise<Holding | undefined> {
    const [hasId, number] = [readField("receipt", Boolean), readField("receipt-number", String)];
    if (this.#file || getInput("subject").value !== "receipt" || hasId || !number) return undefined;
    return findNumberedReceipt(this.client, number, readField("site", parseInteger));
  }

  async #runCheck(): Promise<void> {
    const [revision, file] = [this.#discardResult(), this.#file];
    if (file?.unsupportedKind) {
      showVerdict(describeUnsupportedFile(file.unsupportedKind));
      return;
    }
    let [hasVerdict, usesNonce] = [false, true];
    let outage: Verdict | undefined;
    const isPending = () => !hasVerdict && revision === this.#revision;
    const showProgress = () => {
      const message = file ? "" : `Waiting for the next ${usesNonce ? "block" : "checkpoint"}.`;
      if (isPending()) showVerdict(outage ?? { tone: "pending", title: "Verifying…", message });
    };
    const updateDiagnosis = async () => {
      outage = file ? undefined : await diagnoseOutage(this.client, usesNonce);
      showProgress();
    };
    const watchOutage = async () => {
      while (isPending()) {
        await delay(DIAGNOSIS_DELAY_MS);
        if (isPending() && !document.hidden) await updateDiagnosis();
      }
    };
    showProgress();
    void watchOutage();
    // The read goes on after a diagnosis, and is repeated while an outage explains its timeout.
    while (isPending()) {
      try {
        const query = readForm(await this.#searchNumber());
        usesNonce = isBlockQuery(query);
        showProgress();
        const view = await checkProof(this.client, query, file);
        hasVerdict = true;
        await this.#showViews(view, revision);
      } catch (error) {
        const hadOutage = outage !== undefined;
        if (error instanceof UnavailableError && isPending()) await updateDiagnosis();
        if (error instanceof UnavailableError && (hadOutage || outage)) await delay(RETRY_DELAY_MS);
        else {
          if (isPending()) showVerdict(describeFailure(error));
          hasVerdict = true;
        }
      }
    }
  }

  async #showViews(first: View, revision: number): Promise<void> {
    const groupKey = this.client.registry.group_public_key;
    if (revision === this.#revision) showView(first, groupKey);
    const later = await first.laterView;
    if (later && revision === this.#revision) showView(later, groupKey);
  }
}
