"""Block proofs of real operators in the installed packages, the page and deployed verifiers."""

import json
import os
from pathlib import Path

import httpx
import pytest

from devnet import ACCOUNT_COUNT, Devnet
from operator_proxy import forward_call, start_proxy
from previous_release import (
    build_release_page,
    extract_release_packages,
    run_release_javascript,
    run_release_python,
)
from programs import (
    Application,
    CommandError,
    JsonObject,
    run_command,
    run_json_command,
    verify_in_browser,
)
from vidalia import (
    AccountKey,
    Client,
    RejectedError,
    VerifyError,
    format_json,
    get_unix_ms,
    list_holdings,
)

BANK, YEAR_MS = 7, 365 * 86_400_000


def read_holder_key(devnet: Devnet, receipt: int) -> AccountKey:
    return AccountKey.parse_file(devnet.write_key_file(receipt % ACCOUNT_COUNT).read_bytes())


def test_read_block_proofs_in_every_way_in_python(devnet: Devnet, tmp_path: Path) -> None:
    registry, key = devnet.read_registry(), read_holder_key(devnet, 811)
    with Client(registry) as client:
        write = client.pledge_with_proof(key, 811, BANK)
        assert list_holdings(write.proof)[0].receipt.pledgee == BANK
        with pytest.raises(RejectedError, match="pledged"):
            client.transfer_with_proof(key, 811, 1)
        client.check_block_receipt(811, holder=11, after=write.acknowledgment)
        client.check_block_receipt(811, pledgee=BANK, min_height=write.proof.state.height)
        proofs = client.fetch_block_proofs(range(1_000))
        with pytest.raises(VerifyError, match="receipt 1000000 does not exist"):
            client.fetch_block_proof([811, 1_000_000])
    (tmp_path / "list.json").write_text(f"[{','.join(format_json(item.proof) for item in proofs)}]")
    options = [
        "--group-key",
        registry["group_public_key"],
        "--nonce",
        (proofs[0].nonce or b"").hex(),
    ]
    report = run_json_command(devnet.binary, "verify", tmp_path / "list.json", *options, "--json")
    assert [receipt["id"] for receipt in report["receipts"]] == list(range(1_000))


def test_read_block_proofs_in_every_way_in_javascript(
    devnet: Devnet, applications: dict[str, Application]
) -> None:
    source = f"""
        import {{ AccountKey, Client, formatJson, listHoldings }} from "vidalia-client";
        const registry = {devnet.registry_file.read_text()};
        const client = new Client(registry);
        const key = AccountKey.parseFile({devnet.write_key_file(12).read_text()});
        const {{ acknowledgment: after, proof }} = await client.pledgeWithProof(key, 812, {BANK});
        const rejection = await client.transferWithProof(key, 812, 1).catch(({{ name }}) => name);
        await client.checkBlockReceipt({{ receipt: 812, holder: 12 }}, {{ after }});
        await client.fetchBlockProof([812], {{ minHeight: proof.state.height }});
        const proofs = await client.fetchBlockProofs([...Array(1000).keys()]);
        const holdings = proofs.flatMap(({{ proof }}) => listHoldings(proof));
        const absence = await client.fetchBlockProof([1e6]).catch(({{ code }}) => code);
        for (const errorMs of [-{YEAR_MS}, {YEAR_MS}]) {{
          const bank = new Client(registry, {{ getTimeMs: () => Date.now() + errorMs }});
          await bank.checkBlockCollateral([812], {BANK});
          await bank.checkBlockCollateral([812], {BANK}, {{ after }});
        }}
        const pledged = [...listHoldings(proof), holdings[812]];
        const pledgees = pledged.map(({{ receipt }}) => receipt.pledgee);
        console.log(formatJson([pledgees, holdings.length, rejection, absence]));
    """
    actual = json.loads(applications["javascript"].run_source(source))
    assert actual == [[BANK, BANK], 1_000, "RejectedError", "unknown_receipt"]


def test_prove_live_checkpoint_with_a_fast_clock(
    devnet: Devnet, applications: dict[str, Application]
) -> None:
    registry, key = devnet.read_registry(), read_holder_key(devnet, 820)
    with Client(registry) as client:
        client.pledge_receipt(key, 820, BANK)
    with Client(registry, get_time_ms=lambda: get_unix_ms() + YEAR_MS) as client:
        assert client.fetch_proof(820, pledgee=BANK).receipt.version == 1
    source = f"""
        import {{ Client }} from "vidalia-client";
        const getTimeMs = () => Date.now() + {YEAR_MS};
        const client = new Client({devnet.registry_file.read_text()}, {{ getTimeMs }});
        console.log((await client.fetchProof({{ receipt: 820, pledgee: {BANK} }})).receipt.version);
    """
    assert applications["javascript"].run_source(source).strip() == "1"


@pytest.mark.parametrize(("receipt", "clock_error_ms"), [(813, -YEAR_MS), (814, 0), (815, YEAR_MS)])
def test_see_release_although_all_but_one_operator_replay_the_pledge(
    devnet: Devnet, receipt: int, clock_error_ms: int
) -> None:
    devnet.run_as_account(receipt % ACCOUNT_COUNT, "pledge", "--receipt", receipt, "--to", BANK)
    registry, replayed = devnet.read_registry(), list[httpx.Response]()
    honest_url = registry["operators"][0]["api_url"]

    def replay_first_answer(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        if replayed and str(http.base_url).rstrip("/") != honest_url:
            return replayed[0]
        replayed.append(forward_call(http, path, body))
        return replayed[-1]

    with (
        start_proxy(registry, replay_first_answer) as proxied_registry,
        Client(proxied_registry, get_time_ms=lambda: get_unix_ms() + clock_error_ms) as client,
    ):
        client.check_block_collateral([receipt], BANK)
        devnet.run_as_account(BANK, "release", "--receipt", receipt)
        with pytest.raises(VerifyError, match=f"expected pledgee {BANK}, got None"):
            client.check_block_collateral([receipt], BANK)


def test_refuse_pages_with_a_receipt_before_its_split_and_its_part(
    devnet: Devnet, applications: dict[str, Application], tmp_path: Path
) -> None:
    """The proxies repeat their first answer to each call, so the first page precedes the split."""
    answers, nonce, ids = (
        dict[tuple[str, bytes], httpx.Response](),
        os.urandom(32),
        [*range(744, 1_000)],
    )
    registry_file = tmp_path / "registry.json"

    def repeat_answer(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        return answers.get((path, body)) or answers.setdefault(
            (path, body), forward_call(http, path, body)
        )

    def read_in_each_client(registry: JsonObject) -> list[str]:
        registry_file.write_text(json.dumps(registry))
        source = f"""
            import {{ Client }} from "vidalia-client";
            const client = new Client({json.dumps(registry)});
            const read = client.fetchBlockProofs({ids}, {{ nonce: "{nonce.hex()}" }});
            console.log(await read.then(() => "proved", ({{ message }}) => message));
        """
        results = [applications["javascript"].run_source(source).strip()]
        try:
            with Client(registry) as client:
                client.fetch_block_proofs(ids, nonce=nonce)
            results.append("proved")
        except VerifyError as error:
            results.append(str(error))
        options = ["--block", "--nonce", nonce.hex(), "--pledgee", BANK, "--receipt", *ids]
        with pytest.raises(CommandError) as failure:
            run_command(devnet.binary, "collateral", "--registry", registry_file, *options)
        is_proved = "NOT COLLATERAL" in str(failure.value)
        return [*results, "proved" if is_proved else str(failure.value)]

    with start_proxy(devnet.read_registry(), repeat_answer) as registry:
        assert read_in_each_client(registry) == 3 * ["proved"]
        split = devnet.run_as_account(19, "split", "--receipt=819", "--parts=1t")
        ids.append(split["receipts"][0])
        for result in read_in_each_client(registry):
            assert f"receipt {ids[-1]} does not exist" in result


@pytest.mark.skipif("VIDALIA_SKIP_BROWSER" in os.environ, reason="it needs Chromium")
def test_show_only_live_block_proof_as_current(
    devnet: Devnet, page_file: Path, tmp_path: Path
) -> None:
    path, fields = tmp_path / "proof.json", {"receipt": 816, "pledgee": BANK}
    write = devnet.run_as_account(16, "pledge", "--receipt=816", "--to=7", "--block-proof", path)
    saved = verify_in_browser(page_file, **fields, file=path)
    assert (saved["tone"], saved["Block"]) == ("warning", str(write["block_proof"]["height"]))
    assert saved["verdict"].startswith("Authentic as of")
    for clock_error_ms in [-YEAR_MS, YEAR_MS]:
        live = verify_in_browser(page_file, **fields, clock_error_ms=clock_error_ms)
        assert live["tone"] == "valid"
        assert int(live["Block"]) > int(saved["Block"])


def test_refuse_block_proof_in_deployed_verifiers(devnet: Devnet, tmp_path: Path) -> None:
    """Each verifier also gets the checkpoint proof of the same pledge, which it must accept."""
    packages, registry = extract_release_packages(tmp_path), devnet.read_registry()
    with Client(registry) as client:
        write = client.pledge_with_proof(read_holder_key(devnet, 817), 817, BANK)
        by_nonce = client.fetch_block_proof([817]).proof
        batch = client.check_collateral([817], BANK)
    block, period = json.loads(format_json(by_nonce)), batch.checkpoint.period
    checkpoint = {"period": period, "root": block["block"]["state_root"]}
    disguised = {name: block[name] for name in ["format_version", "state", "pages"]}
    disguised["checkpoint"] = checkpoint | {"signature": block["signature"]}
    texts = [*map(format_json, [batch, write.proof, by_nonce]), json.dumps(disguised)]
    expected = ["valid", "malformed", "malformed", "invalid_signature"]
    key = registry["group_public_key"]
    python_source = f"""if True:
        import vidalia
        assert not hasattr(vidalia, "BlockProof")
        for text in {texts!r}:
            try:
                vidalia.Verifier("{key}").verify_collateral(text, [817], {BANK}, period={period})
                print("valid")
            except vidalia.VerifyError as error:
                print(error.code)
    """
    assert run_release_python(packages, python_source).split() == expected
    javascript_source = f"""
        import {{ Verifier }} from "vidalia-client";
        if ("verifyBlockProof" in Verifier.prototype) throw new Error("expected the release");
        for (const text of {json.dumps(texts)}) {{
          try {{
            new Verifier("{key}").verifyCollateral(text, [817], {BANK}, {{ period: {period} }});
            console.log("valid");
          }} catch (error) {{
            console.log(error.code);
          }}
        }}
    """
    assert run_release_javascript(packages, javascript_source).split() == expected
    if "VIDALIA_SKIP_BROWSER" not in os.environ:
        page_file, path = build_release_page(packages, devnet.registry_file), tmp_path / "proof"
        for text, has_holder in [(texts[0], True), (texts[2], False)]:
            path.write_text(text)
            shown = verify_in_browser(page_file, receipt=817, pledgee=BANK, file=path)
            assert ("Holder" in shown) == has_holder, shown


def test_save_block_proof_of_new_holder_in_examples(
    devnet: Devnet, applications: dict[str, Application], tmp_path: Path
) -> None:
    key, path = devnet.read_registry()["group_public_key"], tmp_path / "proof.json"
    for holder, application in enumerate(applications.values(), start=18):
        arguments = [devnet.registry_file, devnet.write_key_file(holder), 818, holder + 1, path]
        application.run_example("transfer", *arguments)
        height = json.loads(path.read_bytes())["block"]["record"]["height"]
        command = [devnet.binary, "verify", path, "--group-key", key, "--height", height, "--json"]
        assert run_json_command(*command, "--holder", holder + 1)["valid"]
        with pytest.raises(CommandError, match="wrong_holder"):
            run_json_command(*command, "--holder", holder)
