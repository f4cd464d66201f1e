/** The form: it verifies a selected proof file, or else fetches a proof. */

import {
  type Client,
  MAX_LARGE_DOCUMENT_BYTES,
  UnavailableError,
  parseAccountId,
} from "vidalia-client";

import { type ProofFile, type Query, checkProof, isBlockQuery, parseProofFile } from "./checks.js";
import { describeFailure } from "./descriptions.js";
import { diagnoseOutage } from "./diagnosis.js";
import { getElement, getInput, readFile, setText, watchFileInput } from "./dom.js";
import { hideResult, showVerdict, showView } from "./result.js";
import { getCurrentTimeMs } from "./time.js";

/** A live read of a receipt ends sooner, unless something is wrong. */
const DIAGNOSIS_DELAY_MS = 4_500;

function parseInteger(text: string): bigint {
  if (!/^(\d{1,19}|\d{1,3}(,\d{3}){1,5})$/.test(text))
    throw new RangeError("expected a whole number");
  return BigInt(text.replaceAll(",", ""));
}

function parseRegistryId(input: string): bigint {
  const text = input.replace(/^#\s*/, "");
  if (/^0.|[^\d,]/.test(text)) {
    throw new RangeError(
      "this looks like the warehouse’s receipt number, which has its own field; a registry id has only digits, without leading zeros, and the holder can tell you it",
    );
  }
  return parseInteger(text);
}

function readField<T>(id: string, parseText: (text: string) => T): T | undefined {
  const text = getInput(id).value.trim();
  try {
    return text === "" ? undefined : parseText(text);
  } catch (cause) {
    throw new Error(`Correct “${text}”: ${(cause as Error).message}.`, { cause });
  }
}

/** The subject never comes from the file, which could be the valid proof of another one. */
function readRequiredField<T>(id: string, parseText: (text: string) => T, description: string): T {
  const value = readField(id, parseText);
  if (value === undefined) throw new Error(`Enter the ${description} that you expect.`);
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
    throw new Error("Complete the date and time, or clear them.");
  return readField("time", parseTimeMs);
}

function readForm(): Query {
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
      owner: readRequiredField("owner", parseAccountId, "account"),
    };
  const receipt = readRequiredField("receipt", parseRegistryId, "registry id of the receipt");
  const [holder, atMs] = [readField("holder", parseAccountId), readTimeMs()];
  return {
    subject: "receipt",
    expectation: { receipt, period, ...(holder !== undefined && { holder }) },
    needsHistory: getInput("history").checked || atMs !== undefined,
    account: readField("pledgee", parseAccountId),
    receiptNumber: readField("receipt-number", String),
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
    const accountKey = `vidalia-account-${this.client.registry.group_public_key}`;
    const account = getInput("pledgee");
    try {
      account.value = localStorage.getItem(accountKey) ?? "";
      account.addEventListener("input", () => localStorage.setItem(accountKey, account.value));
    } catch {
      // The browser blocks storage, so the account is not remembered.
    }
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

  async #runCheck(): Promise<void> {
    const revision = this.#discardResult();
    const unsupportedKind = this.#file?.unsupportedKind;
    if (unsupportedKind) {
      showVerdict({
        tone: "neutral",
        title: `This file looks like ${unsupportedKind}`,
        message:
          "Nothing is verified. This page checks proofs of receipts, titles, portfolios and requests; use the command line or a client library for other files.",
      });
      return;
    }
    let query;
    try {
      query = readForm();
    } catch (error) {
      showVerdict({ tone: "warning", title: "Check the form", message: (error as Error).message });
      return;
    }
    const usesNonce = isBlockQuery(query);
    showVerdict({
      tone: "pending",
      title: "Verifying…",
      message: this.#file ? "" : `Waiting for the next ${usesNonce ? "block" : "checkpoint"}.`,
    });
    let hasVerdict = false;
    const isPending = () => !hasVerdict && revision === this.#revision;
    // The read goes on after a diagnosis, and its result replaces it.
    const showDiagnosis = async () => {
      const verdict = this.#file ? undefined : await diagnoseOutage(this.client, usesNonce);
      if (verdict && isPending()) showVerdict(verdict);
      return verdict;
    };
    const timer = setTimeout(() => void showDiagnosis(), DIAGNOSIS_DELAY_MS);
    try {
      const view = await checkProof(this.client, query, this.#file);
      if (isPending()) showView(view, this.client.registry.group_public_key);
    } catch (error) {
      const diagnosis = error instanceof UnavailableError && isPending() && (await showDiagnosis());
      if (!diagnosis && isPending()) showVerdict(describeFailure(error));
    } finally {
      hasVerdict = true;
      clearTimeout(timer);
    }
  }
}
