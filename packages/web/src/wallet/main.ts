/** Starts the wallet, and selects the screen for the stored state and the URL's fragment. */

import { type Registry, formatAccountId } from "vidalia-client";

import { setText } from "../dom.js";
import * as clerk from "./clerk-screens.js";
import { showDeal, showDeals } from "./deal-screens.js";
import { showAction, showGrain, showReceipt } from "./grain-screens.js";
import type { BoundWallet, Wallet } from "./journal.js";
import { createSigner } from "./keys.js";
import { Ledger } from "./ledger.js";
import { showActivity, showRequest } from "./request-screens.js";
import * as setup from "./setup-screens.js";
import { Store } from "./store.js";
import * as ui from "./ui.js";

/** Set by the build. The wallet takes its registry from nowhere else. */
declare const PINNED_REGISTRY: Registry;
declare const PINNED_NAME: string;

type Routes = Map<string, (wallet: BoundWallet, argument: string) => void | Promise<void>>;

const FARMER_ROUTES: Routes = new Map([
  ["receipt", showReceipt],
  ["sell", (wallet, id) => showAction(wallet, "sell", id)],
  ["pledge", (wallet, id) => showAction(wallet, "pledge", id)],
  ["split", (wallet, id) => showAction(wallet, "split", id)],
  ["deals", showDeals],
  ["deal", showDeal],
  ["account", setup.showAccount],
  ["new-sheet", setup.showSheetReplacement],
  ["recover", setup.showRecovery],
]);
const CLERK_ROUTES: Routes = new Map([
  ["enrol", clerk.showAccountOpening],
  ["ticket", clerk.showTicketForm],
]);

async function showRoute(wallet: Wallet, name: string, argument: string): Promise<void> {
  const { identity, store } = wallet;
  if (name === "enrol" && identity?.role !== "clerk") {
    const text = "Send it to your warehouse. The clerk opens it on the device that has his key.";
    ui.showScreen("This link is for a clerk", "", ui.createText(text));
    return;
  }
  const isUnbound = identity?.role !== "clerk" && identity?.account === undefined;
  if (name === "recover" && isUnbound) {
    setup.showRecovery(wallet);
    return;
  }
  if (!identity) {
    setup.showWelcome(wallet);
    return;
  }
  if (name === "remove") {
    setup.showRemoval(wallet, identity);
    return;
  }
  // The browser may evict the keys at any time, so the sheet precedes the enrolment code.
  if (identity.recoveryCode) {
    setup.showFirstSheet(wallet, identity);
    return;
  }
  const isClerk = identity.role === "clerk";
  if (identity.account === undefined) {
    (isClerk ? clerk.showClerkSetup : setup.showEnrolment)(wallet, identity);
    return;
  }
  const bound = { ...wallet, identity, signer: createSigner(identity, identity.account) };
  if (identity.recoveryPublicKey) {
    setup.showSheetCompletion(bound);
    return;
  }
  if (name === "request") return showRequest(wallet, argument);
  if (name === "activity") return showActivity(wallet);
  const pending = await store.findPendingRequest();
  if (pending) {
    location.replace(`#request/${pending.sequence}`);
    return;
  }
  const showHome = isClerk ? clerk.showClerkHome : showGrain;
  return ((isClerk ? CLERK_ROUTES : FARMER_ROUTES).get(name) ?? showHome)(bound, argument);
}

function showFatalError(error: unknown): void {
  const message = error instanceof Error ? error.message : String(error);
  ui.showScreen("The wallet cannot start", undefined, ui.createBanner("invalid", "Cause", message));
}

async function startWallet(): Promise<void> {
  setText("registry-name", PINNED_NAME);
  // All local files can share one origin, and any script of the origin can use the key.
  if (!isSecureContext || location.protocol === "file:")
    throw new Error("Open it at its https:// address, or on localhost.");
  if (self !== top) throw new Error("It does not run inside another page. Open it in its own tab.");
  const ledger = new Ledger(PINNED_REGISTRY);
  const store = await Store.openDatabase(PINNED_REGISTRY.group_public_key).catch(() => {
    throw new Error("This browser does not let the page store its key. Allow site data for it.");
  });
  const showCurrentRoute = async () => {
    const [name = "", argument = ""] = location.hash.slice(1).split("/");
    const identity = await store.readIdentity();
    const account = identity?.account === undefined ? "" : formatAccountId(identity.account);
    setText("account", identity?.role === "clerk" ? "Clerk" : account);
    await showRoute({ ledger, store, identity, registryName: PINNED_NAME }, name, argument);
  };
  addEventListener("hashchange", () => void showCurrentRoute().catch(showFatalError));
  await showCurrentRoute();
}

startWallet().catch(showFatalError);
