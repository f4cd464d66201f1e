/** The command of `scripts/build-page`, which bundles the sources on each run. */

import { bundlePage } from "./bundles.js";
import { runCommand } from "./page.js";

await runCommand(bundlePage);
