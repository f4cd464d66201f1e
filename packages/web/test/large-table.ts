/** The script of a test page that shows a table of 5,310 rows, for which no signed vector exists. */

import { showView } from "../src/result.js";

const rows = Array.from({ length: 5_310 }, (_, id) => [String(id), `A-2026-${id}`, "North"]);
showView(
  {
    describeVerdict: () => ({ tone: "valid", title: "Complete portfolio", message: "" }),
    facts: [],
    terms: [["grade", "US No. 2"]],
    table: [["Registry id", "Number", "Warehouse"], ...rows],
    download: { proof: {}, fileName: "" },
  },
  "",
);
