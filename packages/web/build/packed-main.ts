/** The command `vidalia-page` of the installed package. */

import { type Bundle, type PageKind, runCommand } from "./page.js";

/** Set by `pack.ts`. */
declare const BUNDLES: Record<PageKind, Bundle>;

await runCommand((kind) => BUNDLES[kind]);
