# Verifiers in three languages

## Problem

A bank may check one proof file with the command line, in Python and in a browser. If the three
accept different inputs, a file can show one holder to the verifier and another to the program that
reads it next. The libraries differ by default, both in JSON and in curve points.

## JSON

| Input | `serde_json` with derived types | `JSON.parse` | Python `json` |
|---|---|---|---|
| repeated field | error | last value | last value |
| `42.0` as an integer | error | 42 | a float equal to 42 |
| 2^64 - 1 | exact | rounded | exact |
| `true` as an integer | error | a boolean | an instance of `int` |
| an array for a structure, `{"gram": null}` for an enumeration | **accepted** | | |

The last row was a wrong guess: Rust was taken to be the strictest. Those forms change no value,
but the other two verifiers would refuse a file that the command line accepts. `parse_document` now
requires that the input equals the JSON of the parsed value. The cost was that `vidalia-verify`
links `serde_json`, whose `PartialEq` implementations broke type inference in two tests of other
crates.

JavaScript checks the syntax with `JSON.parse` and then reads the tokens itself, in about 25 lines.
A reviver cannot do this: it never sees a repeated field. Every 64-bit field is a `bigint`. Plain
numbers would be more convenient, but a serial number of 2^64 - 1 and one of 2^64 - 2 are the same
double.

In both packages one schema per type validates the JSON and produces the Borsh bytes, so no field
can be returned without being hashed.

## Curve points

JavaScript uses `@noble/curves`. Python uses `py-arkworks-bls12381`, which ships wheels and type
stubs and shares no code with `blst`, so the three verifiers rest on three implementations of the
curve. `py_ecc` and `pyblst` were not tried here: the first is pure Python, and the second wraps
`blst`.

A random point outside the subgroup is a weak test, since it fails the pairing check anyway. The
vector is a valid signature plus a point of cofactor order, and arkworks accepts it when the point
is decoded unchecked. It also accepts the identity signature under the identity key.

## Vectors

A whole document per case would take 334 KB. The file holds 16 documents and 267 cases as text
edits, in 55 KB. Text edits also express what no JSON value can: repeated fields, `-0`, a byte-order
mark. The generator states each expected code itself instead of recording Rust's answer, so the Rust
test can fail too.

To see whether the cases have any force, one check at a time was removed from the Python verifier:

| Check removed | Failing cases |
|---|---|
| repeated fields | 20 |
| path used up exactly | 3 |
| subgroup | 2 |
| identity, `-0`, booleans, index below size | 1 each |
| canonical point encoding | 0: arkworks refuses those inputs itself |

## Failover

The Rust client keeps per-operator statistics for a p99 target. A bank makes few calls, so the
packages only start with the last operator that succeeded, add one for each failure, and double the
number in use every 600 ms. By arithmetic, not measurement, 33 stalled operators at the front of the
order cost 6 doublings, or 3.6 s. A client sleeps until a requested period has ended; otherwise
every long poll would look like a stall and spread to more operators.

A wrong holder or pledgee is checked after the failover loop. Inside it, an authentic proof of an
unwelcome fact would be retried at every operator and end as a timeout.
