# The OpenAPI description is generated from the Rust types

## Problem

A hand-written YAML file of 681 lines repeated every field, status, outcome and error code. A new
field passed every test without appearing in it. Clients that were generated from it must keep their
names, and generators derive a class name from where a schema stands, so its shape had to stay too.

## Decision

The types derive `schemars::JsonSchema` under a feature `schema`, which only `node` enables.
`node/src/http/description/routes.rs` names the types of each route.

| Question | Options | Choice |
|---|---|---|
| Library | `utoipa`, `schemars` | `schemars`; `utoipa` was not tried. Handlers return a plain `Response`, and closures serve the proofs, so annotations on handlers would check nothing. `schemars` also tells the serialized form from the accepted one. |
| Components | One for each type; only the existing ones | The existing ones. The other types are `inline`: a component `StateSummary` would rename the generated `ReceiptProofState`. |
| Enums | The derived `oneOf`; one `enum` or one object | Merged. Generators number the variants of a `oneOf`, and `ErrorCode` would become 13 types. |
| `deny_unknown_fields` | Keep `additionalProperties: false`; drop it | Dropped. A signed answer has one more field, and generated classes would lose `additional_properties`. |
| Order of parameters | `preserve_order`; the `required` list of the serialized form | The list. The feature would reorder the keys of every JSON output. Sorted order would swap `period` and `max_age_ms` in positional calls. |
| Governance summary | Derive it; leave it an untyped object | Untyped, as it was. Deriving it would change how regenerated clients read each of its fields. |

## Results

A script compared the two documents. No path, operation id, component name, required list, enum or
order of parameters changed. Five untyped objects gained their fields: a request's signer and
operations, `test_state`, `test_genesis` and the result of a proposal check. The body of that check
is now marked as required. `openapi-python-client` generates the same classes, and 17 more. Clients
generated from 0.2.0's description and from this one both reproduced the responses of 11 routes.

One cold debug build of `vidalia` each, run side by side on a busy machine: 1,018 s of CPU time before
and 1,027 s after. The debug binary grew from 49.2 to 50.1 MB, and the document from about 55 to 77 KB.

## Costs and surprises

- `schemars` lists undocumented variants before documented ones. Every `Outcome` and `ErrorCode` now has
  a doc comment, which keeps their order.
- In a workspace build, `types` links `serde_json` into every crate. Its `PartialEq` implementations
  made `assert_eq!(integers, [])` ambiguous in three tests.
- The compiler does not tie a handler to the types of its entry. Tests do: they compare the router's
  paths with the description, and validate a real response of each JSON route, refusing undescribed fields.
