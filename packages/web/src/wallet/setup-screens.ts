/** Creation, enrolment, the recovery sheet, recovery and removal of a wallet. */

import { formatAccountId } from "vidalia-client";

import { createElement } from "../dom.js";
import { type BoundWallet, type Wallet, recordRequest } from "./journal.js";
import {
  deriveRecoveryKey,
  formatEnrolmentCode,
  generateDeviceKey,
  generateRecoveryCode,
} from "./keys.js";
import { createQrCode, createScanner } from "./qr-codes.js";
import { openRequest, submitIntent } from "./request-screens.js";
import type { Identity } from "./store.js";
import * as ui from "./ui.js";
import { parseCheckedAccount } from "./wording.js";

const CODE_INPUT = { autocapitalize: "characters", placeholder: "XXXX-XXXX-…" };

export function createAccountInput(): HTMLInputElement {
  return ui.createInput({ placeholder: "ACC-…", autocapitalize: "characters" });
}

/** Returns a scanner that fills `input`, and submits its form if `isComplete`. */
export function createInputScanner(input: HTMLInputElement, isComplete = false): HTMLElement {
  return createScanner((text) => {
    input.value = text;
    if (isComplete) input.form?.requestSubmit();
  });
}

export function createForeignKeyBanner(): HTMLElement {
  return ui.createBanner(
    "invalid",
    "This phone does not control the account",
    "The account has another key. If you did not move it to another phone, recover it now and replace your sheet.",
    ui.createLink("recover", "link", "Recover with my sheet"),
  );
}

export function showWelcome({ ledger, store }: Wallet): void {
  const createWallet = async (role: Identity["role"]) => {
    const recoveryCode = generateRecoveryCode();
    const recovery = role === "farmer" && {
      recoveryCode,
      recoveryPublicKey: deriveRecoveryKey(recoveryCode).publicKey,
      enrolmentHeight: (await ledger.proveState()).state.height,
    };
    await store.writeIdentity({ ...(await generateDeviceKey()), role, ...recovery }, undefined);
    ui.openRoute("");
  };
  ui.showScreen(
    "Your grain, on your phone",
    undefined,
    ui.createText(
      "See your warehouse receipts, and sell, pledge or split them. Your key is made on this phone and stays on it.",
    ),
    ui.createButton("Create my wallet", () => createWallet("farmer")),
    ui.createLink("recover", "button secondary", "I have a recovery sheet"),
    ui.createButton("I am a warehouse clerk", () => createWallet("clerk"), "link"),
    ui.createNote("Do not use a private window: it forgets the key when you close it."),
  );
}

/** The warehouse chooses the keys of a new account, and could have used it first. */
async function bindAccount({ ledger, store }: Wallet, identity: Identity, account: number) {
  const { key, recoveryKey, authority } = await ledger.proveAccount(account);
  const refuse = (cause: string) =>
    new Error(
      `Do not use ${formatAccountId(account)}: ${cause}. Ask the clerk to scan your code again.`,
    );
  if (key !== identity.publicKey) throw refuse("it does not have this phone’s key");
  if (recoveryKey !== identity.recoveryPublicKey)
    throw refuse("it does not have your recovery key, so somebody else could take it over");
  if (authority) throw refuse("somebody else has used it, and left settings or locks on it");
  const { privateKey, publicKey, role, recoveryPublicKey } = identity;
  await store.writeIdentity({ privateKey, publicKey, role, recoveryPublicKey, account }, identity);
  ui.openRoute("");
}

export function showEnrolment(wallet: Wallet, identity: Identity): void {
  const recovery_key = identity.recoveryPublicKey ?? "";
  const groupKey = wallet.ledger.client.registry.group_public_key;
  const keys = { key: identity.publicKey, recovery_key };
  const code = formatEnrolmentCode({ keys, height: identity.enrolmentHeight ?? 0n }, groupKey);
  const link = `${location.origin}${location.pathname}#${code}`;
  const input = createAccountInput();
  ui.showScreen(
    "Enrol at your warehouse",
    undefined,
    ui.createCard(
      ui.createHeading("1. Show this to the clerk"),
      createQrCode(link, "enrolment"),
      ui.createNote("It has no secret, and gives the warehouse no power over your account."),
      ui.createDetails("Send it as a link instead", ui.createCopyField("Enrolment link", link)),
    ),
    ui.createCard(
      ui.createHeading("2. Enter the account that the clerk opened"),
      ui.createForm(
        "Check my account",
        () => bindAccount(wallet, identity, parseCheckedAccount(input.value)),
        ui.createField("Account number", input),
        createInputScanner(input, true),
      ),
    ),
    ui.createLink("recover", "link", "I already have an account"),
    ui.createLink("remove", "link", "Start over"),
  );
}

/** Shows the sheet of `code`, and calls `finish` once the user has entered the code from it. */
function showSheet(
  wallet: Wallet,
  account: number | undefined,
  code: string,
  finish: () => Promise<void>,
) {
  const name = account === undefined ? undefined : formatAccountId(account);
  const sheet = ui.createCard(
    ui.createFacts([
      ["Account", name ?? "ACC-________ (add it when the clerk has opened it)"],
      ["Registry", wallet.registryName],
      ["Wallet address", location.origin + location.pathname],
    ]),
    ui.createStyled("p", "figure recovery-code", code),
    createQrCode(name ? `${name} ${code}` : code, "recovery"),
    ui.createText(
      "Whoever has this code can take your grain. Keep it like a deed. Never show or send it to anybody, not even the warehouse or your bank.",
    ),
  );
  const input = ui.createInput(CODE_INPUT);
  const checkCopy = () => {
    if (deriveRecoveryKey(input.value).publicKey !== deriveRecoveryKey(code).publicKey)
      throw new RangeError("This is the code of another sheet.");
    return finish();
  };
  const showCheck = () =>
    ui.showReview(
      "Check your sheet",
      ui.createText("Type the code from your paper. The phone then forgets it for good."),
      ui.createForm("Confirm the code", checkCopy, ui.createField("Recovery code", input)),
    );
  const advice =
    "If you lose this phone or its browser data, only this sheet brings your account back. Print it or write it down.";
  ui.showScreen(
    "Your recovery sheet",
    undefined,
    ui.createStyled("p", "screen-only", advice),
    sheet,
    ui.createButton("Print", () => print(), "button secondary"),
    ui.createButton("I have it on paper", showCheck),
    !name && ui.createLink("recover", "link", "I already have an account"),
  );
}

export function showFirstSheet(wallet: Wallet, { recoveryCode = "", ...identity }: Identity): void {
  const { account } = identity;
  const recoveryPublicKey =
    account === undefined ? deriveRecoveryKey(recoveryCode).publicKey : undefined;
  showSheet(wallet, account, recoveryCode, async () => {
    await wallet.store.writeIdentity({ ...identity, recoveryPublicKey }, identity);
    ui.openRoute("");
  });
}

/** The first sheet was written before the account existed. */
export function showSheetCompletion({ store, identity, signer }: BoundWallet): void {
  const { privateKey, publicKey, role, account } = identity;
  const finishEnrolment = async () => {
    await store.writeIdentity({ privateKey, publicKey, role, account }, identity);
    ui.openRoute("");
  };
  ui.showScreen(
    "Add your account to your sheet",
    undefined,
    ui.createCard(
      ui.createStyled("p", "figure", formatAccountId(signer.account)),
      ui.createText("Write this number on your recovery sheet. A new phone needs it and the code."),
    ),
    ui.createButton("It is on my sheet", finishEnrolment),
  );
}

/** Returns the key of `code` and the proved account, if that is its recovery key. */
async function proveRecoveryKey({ ledger }: Wallet, account: number, code: string) {
  const signer = deriveRecoveryKey(code, account);
  const proved = await ledger.proveAccount(account);
  if (proved.recoveryKey !== signer.publicKey)
    throw new RangeError(`This is not the current recovery code of ${formatAccountId(account)}.`);
  return { signer, ...proved };
}

async function reviewRecovery(wallet: Wallet, account: number, code: string): Promise<void> {
  const [{ identity }, name] = [wallet, formatAccountId(account)];
  // Such a wallet has shown its enrolment code only if it has a confirmed sheet.
  const isReplaceable = identity?.account === undefined && identity?.recoveryPublicKey;
  if (identity && !isReplaceable && (identity.account !== account || identity.role !== "farmer"))
    throw new Error("This browser has another wallet. Remove that one first.");
  const { signer, key, state, authority } = await proveRecoveryKey(wallet, account, code);
  if (key === identity?.publicKey) throw new Error(`This phone already controls ${name}.`);
  const deviceKey = await generateDeviceKey();
  const moveAccount = async () => {
    const intent = {
      summary: `Recovery of ${name} on this phone`,
      operations: [{ rotate_key: { key: deviceKey.publicKey, recovery_key: signer.publicKey } }],
      reviewedAtMs: state.timestamp_ms,
    };
    const replacement = { ...deviceKey, role: "farmer" as const, account };
    openRequest(await recordRequest({ ...wallet, signer }, intent, replacement));
  };
  ui.showReview(
    `Move ${name} to this phone?`,
    ui.createText(
      "The registry proves that your code is right. Your old phone will stop working for this account. Your grain, your pledges and your sheet stay as they are.",
    ),
    authority &&
      ui.createBanner(
        "warning",
        "This account has delegates, locks or consent settings",
        "If you have never used it, somebody else has. Then enrol again for a new account.",
      ),
    ui.createConfirmation("Move my account", moveAccount),
  );
}

export function showRecovery(wallet: Wallet): void {
  const [account, code] = [createAccountInput(), ui.createInput(CODE_INPUT)];
  const fillForm = (text: string) => {
    [code.value = "", account.value = account.value] = text.split(" ").reverse();
    code.form?.requestSubmit();
  };
  ui.showScreen(
    "Recover your account",
    "",
    ui.createText(
      "Scan your recovery sheet or type it in. First check that this page has the wallet address on the sheet.",
    ),
    ui.createForm(
      "Check the code",
      () => reviewRecovery(wallet, parseCheckedAccount(account.value), code.value),
      createScanner(fillForm),
      ui.createField("Account number", account),
      ui.createField("Recovery code", code),
    ),
  );
}

export function showSheetReplacement(wallet: BoundWallet): void {
  const [input, { account, publicKey }] = [ui.createInput(CODE_INPUT), wallet.signer];
  // The request also sets the account's key, so it would disable a phone that has replaced this one.
  const proveControl = async () => {
    const proved = await proveRecoveryKey(wallet, account, input.value);
    if (proved.key === publicKey) return proved;
    throw new Error(
      "This phone does not control the account. Replace the sheet on the phone that does, or first recover the account here.",
    );
  };
  const createSheet = async () => {
    await proveControl();
    const code = generateRecoveryCode();
    const keys = { key: publicKey, recovery_key: deriveRecoveryKey(code).publicKey };
    const intent = { summary: "New recovery sheet", operations: [{ rotate_key: keys }] };
    showSheet(wallet, account, code, async () => {
      const { signer, state } = await proveControl();
      await submitIntent({ ...wallet, signer }, { ...intent, reviewedAtMs: state.timestamp_ms });
    });
  };
  ui.showScreen(
    "Replace your recovery sheet",
    "account",
    ui.createText(
      "Do this if somebody may have seen your sheet. Keep the old sheet until the wallet says “Done”.",
    ),
    ui.createForm("Make a new sheet", createSheet, ui.createField("Current recovery code", input)),
  );
}

export function showAccount({ signer, ledger }: BoundWallet): void {
  const name = formatAccountId(signer.account);
  ui.showScreen(
    "My account",
    "",
    ui.createCard(
      ui.createStyled("p", "figure", name),
      createQrCode(name, "account number"),
      ui.createNote("Show this at the scale, or to anybody who sends you grain."),
    ),
    ui.createLink("new-sheet", "link", "Replace my recovery sheet"),
    ui.createLink("remove", "link", "Remove the wallet from this phone"),
    ui.createDetails(
      "Registry key",
      createElement("code", ledger.client.registry.group_public_key),
    ),
  );
}

export function showRemoval({ store }: Wallet, identity: Identity): void {
  const input = ui.createInput({ autocapitalize: "characters" });
  const removeWallet = async () => {
    if (input.value.trim().toUpperCase() !== "REMOVE")
      throw new RangeError("Type REMOVE to confirm.");
    await store.deleteWallet(identity);
    ui.openRoute("");
  };
  const consequence =
    identity.role === "clerk"
      ? "Ask your manager to remove this device’s delegate key too."
      : identity.recoveryCode
        ? "You have no recovery sheet yet. If a clerk has already opened an account for this phone, that account and any grain in it are lost for good."
        : "Only your recovery sheet can then bring the account back. Without it, your grain is lost for good.";
  ui.showScreen(
    "Remove this wallet",
    "",
    ui.createBanner("warning", "This deletes the key and the saved deals", consequence),
    ui.createForm("Remove the wallet", removeWallet, ui.createField("Type REMOVE", input)),
  );
}
