"""Deals that the command line drafts, and that the installed packages sign, submit and verify."""

import json
import os
from pathlib import Path

import pytest

from devnet import Devnet
from programs import Application, run_json_command, verify_in_browser

JAVASCRIPT_SOURCE = """
import { readFileSync } from "node:fs";
import * as vidalia from "vidalia-client";
const [registry, dealText, ...keyTexts] = PATHS.map((path) => readFileSync(path, "utf8"));
const [seller, bank] = keyTexts.map((text) => vidalia.AccountKey.parseFile(text));
const client = new vidalia.Client(registry);
const submit = async (key, extension) =>
  client.submitRequest(await client.signOperations(key, [vidalia.encodeExtension(extension)]));
const findCode = (check) => {
  try { check(); return "valid"; } catch (error) { return error.code; }
};
const consent = { transfers: false, pledges: true, issues: false };
await submit(bank, { set_consent: consent });
const clerk = new vidalia.AccountKey(bank.account, "07".repeat(32));
const limits = { approvals: 1, max_daily_grams: 5n, expires_at_ms: null };
await submit(bank, { add_delegate: { key: clerk.publicKey, operations: ["confirm"], ...limits } });
let file = await vidalia.signDeal(vidalia.parseDealFile(dealText), seller);
const { deal } = file;
await submit(seller, { lock_deal: { signatures: file.signatures, deal, account: seller.account } });
const key = { deal: vidalia.computeDealId(deal) };
const proof = await client.fetchSystemProof(key);
const [lock] = vidalia.findSystemRecord(proof, key).deal.state.locked;
const { receipt } = await client.fetchProof({ receipt: lock.held_receipts[0] });
const batch = await client.fetchBatchProof([receipt.id]);
const free = await client.fetchBatchProof([800 + seller.account]);
const suspended = structuredClone(free);
suspended.pages[0].sites[0].limits.is_active = false;
const verify = (input, other) => findCode(() => client.verifier.verifySystemProof(input, other));
const codes = [
  ...[free, suspended, batch, receipt].map((input) =>
    findCode(() => vidalia.checkUnencumbered(input, seller.account))),
  verify(proof, { authority: bank.account }),
  verify({ ...proof, inclusion: null }, key),
];
file = await vidalia.signDeal(file, clerk);
await submit(clerk, { submit_deal: { signatures: file.signatures, deal } });
await submit(bank, { remove_delegate: clerk.publicKey });
const commit = await client.fetchRequestProof(vidalia.computeCommitId(file));
const record = vidalia.findSystemRecord(await client.fetchSystemProof(key), key);
const { changes } = await client.fetchTitle(receipt.id);
console.log(vidalia.formatJson({
  codes, record, file, outcome: commit.request.result.outcome,
  changes: changes.map((change) => [change.cause ?? null, change.reference ?? null, change.deal]),
}));
"""

PYTHON_SOURCE = """
import dataclasses, pathlib, vidalia
registry, deal_text, *key_texts = [pathlib.Path(path).read_text() for path in PATHS]
seller, bank = map(vidalia.AccountKey.parse_file, key_texts)
def find_code(check, *arguments):
    try:
        check(*arguments)
        return "valid"
    except vidalia.VerifyError as error:
        return error.code
with vidalia.Client(registry) as client:
    def submit(key, operation):
        client.submit_request(client.sign_operations(key, [operation]))
    submit(bank, vidalia.build_consent(vidalia.Consent(pledges=True)))
    clerk = vidalia.AccountKey(bank.account, bytes([7] * 32))
    delegate = vidalia.Delegate(clerk.public_key, ("confirm",), max_daily_grams=5)
    submit(bank, vidalia.build_delegate_addition(delegate))
    file = vidalia.DealFile.parse_file(deal_text).sign_legs(seller)
    submit(seller, file.build_lock(seller.account))
    key = file.deal.compute_id()
    proof = client.fetch_system_proof(key)
    [lock] = proof.find_record(key).state.value
    receipt = client.fetch_proof(receipt=lock.held_receipts[0]).receipt
    batch = client.fetch_batch_proof([receipt.id])
    free = client.fetch_batch_proof([800 + seller.account])
    [page], replace = free.pages, dataclasses.replace
    site = replace(page.sites[0], limits=replace(page.sites[0].limits, is_active=False))
    suspended = replace(free, pages=(replace(page, sites=(site,)),))
    verify = client.verifier.verify_system_proof
    emptied = dataclasses.replace(proof, inclusion=None)
    codes = [
        *(find_code(vidalia.check_unencumbered, value, seller.account)
          for value in [free, suspended, batch, receipt]),
        find_code(verify, vidalia.format_json(proof), bank.account),
        find_code(verify, vidalia.format_json(emptied), key),
    ]
    file = file.sign_legs(clerk)
    submit(clerk, file.build_submission())
    submit(bank, vidalia.build_delegate_removal(clerk.public_key))
    commit = client.fetch_request_proof(file.compute_commit_id())
    changes = client.fetch_title(receipt.id).changes
    print(vidalia.format_json({
        "codes": codes, "record": client.fetch_system_proof(key).find_record(key), "file": file,
        "outcome": commit.request.result.outcome,
        "changes": [[change.cause, change.reference, change.deal] for change in changes],
    }))
"""


@pytest.mark.parametrize(
    ("language", "source", "seller"),
    [("javascript", JAVASCRIPT_SOURCE, 54), ("python", PYTHON_SOURCE, 56)],
    ids=["javascript", "python"],
)
def test_lock_confirm_and_prove_a_deal(
    devnet: Devnet,
    applications: dict[str, Application],
    tmp_path: Path,
    language: str,
    source: str,
    seller: int,
) -> None:
    bank, path = seller + 1, tmp_path / "deal.json"
    options = ["--registry", devnet.registry_file, "--json"]
    draft = [
        f"--lock={seller}",
        f"--confirmer={bank}",
        "--reference=Prêt 7",
        f"{seller}: pledge {900 + seller} {bank}",
    ]
    deal_id = run_json_command(devnet.binary, "deal", "draft", "--output", path, *draft, *options)[
        "deal_id"
    ]
    paths = [devnet.registry_file, path, devnet.write_key_file(seller), devnet.write_key_file(bank)]
    actual = json.loads(
        applications[language].run_source(
            source.replace("PATHS", json.dumps(list(map(str, paths))))
        )
    )
    sale_codes = ["valid", "site_inactive", "encumbered", "malformed"]
    assert actual["codes"] == [*sale_codes, "invalid_path", "invalid_path"]
    assert (actual["outcome"], actual["record"]) == ("committed", None)
    assert actual["changes"] == [
        ["lock", None, deal_id],
        ["unlock", None, deal_id],
        [None, "Prêt 7", deal_id],
    ]
    path.write_text(json.dumps(actual["file"]))
    assert run_json_command(devnet.binary, "deal", "show", path, *options)["status"] == "committed"


@pytest.mark.skipif("VIDALIA_SKIP_BROWSER" in os.environ, reason="needs Chromium")
def test_show_a_lock_on_the_page(devnet: Devnet, page_file: Path, tmp_path: Path) -> None:
    path = tmp_path / "deal.json"
    draft = ["--registry", devnet.registry_file, "--output", path, "--lock=58", "--confirmer=59"]
    run_json_command(devnet.binary, "deal", "draft", *draft, "58: transfer 958 59", "--json")
    devnet.run_as_account(58, "deal", "sign", path)
    shown = verify_in_browser(page_file, receipt=958, pledgee=58)
    assert (shown["tone"], shown["Pledgee"]) == ("warning", "The ledger (lock)")
    assert shown["verdict"].startswith("Locked by its holder for a deal")
