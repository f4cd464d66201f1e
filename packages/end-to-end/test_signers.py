"""Key files with a passphrase, a SoftHSM token or a signer command, as in docs/keys.md."""

import json
import os
import pty
import re
import select
import shutil
import subprocess
import sys
import termios
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from hashlib import sha256
from pathlib import Path

import pytest
from nacl.bindings import crypto_aead_xchacha20poly1305_ietf_decrypt
from nacl.pwhash import argon2id
from nacl.signing import SigningKey

from devnet import ACCOUNT_COUNT, Devnet, start_devnet
from programs import (
    COMMAND_TIMEOUT_S,
    REPOSITORY,
    Application,
    CommandError,
    JsonObject,
    require_programs,
)

FIXTURES = REPOSITORY / "crates/vidalia/tests/fixtures"
MODULE = "/usr/lib/softhsm/libsofthsm2.so"
PASSPHRASE, OTHER_PASSPHRASE, PIN = "récolte 2027", "second passphrase", "73914682"
RECORDING_SIGNER = """
import json, os, sys, time
from nacl.signing import SigningKey
call = json.load(sys.stdin)
with open("calls.jsonl", "a") as log:
    print(json.dumps({**call, "variables": list(os.environ), "argv": sys.argv[1:]}), file=log)
key, message = SigningKey(open("seed.bin", "rb").read()), bytes.fromhex(call["message"])
exec(open("fault.py").read())
print(key.sign(message).signature.hex())
"""


@pytest.fixture(scope="module")
def registry(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    """These tests replace keys, so they cannot share the registry of the others."""
    with start_devnet(tmp_path_factory.mktemp("signers")) as cluster:
        yield cluster


@dataclass
class User:
    """Runs commands in one directory, and checks that none of them prints a secret."""

    devnet: Devnet
    directory: Path
    variables: dict[str, str] = field(default_factory=dict)

    def run_local(self, *arguments: object, status: int = 0, **variables: str) -> JsonObject:
        result = subprocess.run(
            [self.devnet.binary, "--json", *map(str, arguments)],
            cwd=self.directory,
            env={**os.environ, **self.variables, **variables},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_S,
            check=False,
        )
        output = result.stdout + result.stderr
        assert result.returncode == status, output
        assert not any(secret in output for secret in (PASSPHRASE, OTHER_PASSPHRASE, PIN))
        document: JsonObject = json.loads(result.stdout)
        return document

    def run_remote(self, *arguments: object, status: int = 0, **variables: str) -> JsonObject:
        options = ["--registry", self.devnet.registry_file]
        return self.run_local(*arguments, *options, status=status, **variables)

    def adopt_key(self, account: int, name: str) -> None:
        old_key = self.devnet.write_key_file(account)
        self.run_remote("rotate-key", "--key", old_key, "--new-key", name)

    def fetch_holder(self, receipt: int) -> object:
        proof = self.run_remote("prove", "--block", "--receipt", receipt, "--output", "proof.json")
        return proof["receipt"]["holder"]

    def link_signer(self, name: str, source: str, *options: object) -> None:
        key = SigningKey.generate()
        (self.directory / "seed.bin").write_bytes(bytes(key))
        (self.directory / "signer.py").write_text(source)
        self.set_fault("")
        link = ["link-key", "--output", name, "--public-key", bytes(key.verify_key).hex()]
        self.run_local(*link, *options, "--", sys.executable, "signer.py", "$HOME; *")

    def set_fault(self, source: str) -> None:
        (self.directory / "fault.py").write_text(source)

    def read_calls(self) -> list[JsonObject]:
        return list(map(json.loads, (self.directory / "calls.jsonl").read_text().splitlines()))

    def create_token(self) -> list[str]:
        """Returns the options that select the token."""
        require_programs("softhsm2-util")
        configuration = self.directory / "softhsm.conf"
        (self.directory / "tokens").mkdir()
        configuration.write_text(f"directories.tokendir = {self.directory}/tokens\n")
        self.variables["SOFTHSM2_CONF"] = str(configuration)
        options = f"--init-token --free --label bank --pin {PIN} --so-pin 0000".split()
        subprocess.run(["softhsm2-util", *options], env=os.environ | self.variables, check=True)
        return ["--pkcs11-module", MODULE, "--token-label", "bank"]

    def answer_prompts(self, arguments: str, answers: list[str]) -> tuple[int, str]:
        """Returns the exit status and all that a terminal shows of the command."""
        controller, terminal = pty.openpty()
        command = ["setsid", "--ctty", self.devnet.binary, *arguments.split()]
        process = subprocess.Popen(
            command, cwd=self.directory, stdin=terminal, stdout=terminal, stderr=terminal
        )
        screen, answer_count, deadline = b"", 0, time.monotonic() + 60
        while True:
            has_exited = process.poll() is not None
            if select.select([controller], [], [], 0.02)[0]:
                screen += os.read(controller, 4096)
                continue
            has_echo = termios.tcgetattr(terminal)[3] & termios.ECHO
            if has_exited:
                break
            assert time.monotonic() < deadline, screen
            if len(re.findall(b"Enter the|Repeat the", screen)) > answer_count and not has_echo:
                os.write(controller, answers[answer_count].encode())
                answer_count += 1
        os.close(controller)
        os.close(terminal)
        assert has_echo
        return process.returncode, screen.decode()


@pytest.fixture
def user(registry: Devnet, tmp_path: Path) -> User:
    return User(registry, tmp_path)


def run_trading_day(user: User, account: int, protection: str) -> None:
    """Moves `account` to the file `main.key`, and signs with it in each of the ways of the CLI."""
    receipts = [account + index * ACCOUNT_COUNT for index in range(5)]
    user.adopt_key(account, "main.key")
    key = ["--key", "main.key"]
    user.run_remote("transfer", *key, "--receipt", receipts[0], "--to", 42)
    (user.directory / "sales.csv").write_text(f"receipt_id,to\n{receipts[1]},42\n")
    user.run_remote("transfer-file", "sales.csv", *key)
    legs = [f"{account}: transfer {receipts[2]} 42"]
    user.run_remote("deal", "draft", "--output", "deal.json", "--lock", account, *legs)
    user.run_remote("deal", "sign", "deal.json", *key)
    user.run_remote("deal", "submit", "deal.json", *key)

    user.run_local(
        "keygen", "--output", "clerk.key", "--encrypt", VIDALIA_NEW_PASSPHRASE=PASSPHRASE
    )
    user.run_remote("delegate", "add", *key, "--delegate-key", "clerk.key", "--operations=transfer")
    transfer = ["transfer", "--key", "clerk.key", "--receipt", receipts[3], "--to", 42]
    user.run_remote(*transfer, VIDALIA_PASSPHRASE=PASSPHRASE)
    assert [user.fetch_holder(receipt) for receipt in reversed(receipts)] == [account] + [42] * 4
    for name, expected in [("main.key", protection), ("clerk.key", "passphrase")]:
        report = user.run_local("show-key", "--key", name)
        assert (report["account"], report["protection"]) == (account, expected)
        assert (user.directory / name).stat().st_mode & 0o777 == 0o600
    refusal = user.run_remote("prove", "--receipt", 1, "--output", "main.key", status=2)
    assert "main.key" in refusal["error"]


def test_sign_with_passphrase(user: User) -> None:
    (user.directory / "passphrase").write_text(f"{PASSPHRASE}\r\n")
    user.run_local(
        "keygen", "--output", "main.key", "--encrypt", VIDALIA_NEW_PASSPHRASE_FILE="passphrase"
    )
    rotation = ["rotate-key", "--key", user.devnet.write_key_file(10), "--new-key", "main.key"]
    for variables, expected in [
        ({}, "set VIDALIA_PASSPHRASE_FILE"),
        ({"VIDALIA_PASSPHRASE": OTHER_PASSPHRASE}, "passphrase is wrong"),
        ({"VIDALIA_PASSPHRASE_FILE": PASSPHRASE}, "cannot read the file"),
        ({"VIDALIA_PASSPHRASE": ""}, "is empty"),
    ]:
        assert expected in user.run_remote(*rotation, status=2, **variables)["error"]
    user.variables["VIDALIA_PASSPHRASE"] = PASSPHRASE
    run_trading_day(user, 10, "passphrase")

    user.variables["VIDALIA_NEW_PASSPHRASE"] = OTHER_PASSPHRASE
    recovery_key = user.run_local("keygen", "--output", "recovery.key", "--encrypt")["public_key"]
    user.run_local("keygen", "--output", "next.key", "--encrypt")
    keys = ["--new-key", "next.key", "--new-recovery-key", recovery_key]
    user.run_remote("rotate-key", "--key", "main.key", *keys)
    recovery = ["--recovery-key", "recovery.key", "--account", 10, "--new-key", "main.key"]
    user.run_remote(
        "recover-key",
        *recovery,
        VIDALIA_PASSPHRASE=OTHER_PASSPHRASE,
        VIDALIA_NEW_PASSPHRASE=PASSPHRASE,
    )
    user.run_remote("transfer", "--key", "main.key", "--receipt", 410, "--to", 42)


def test_change_and_remove_passphrase_of_recorded_file(user: User) -> None:
    path = user.directory / "key"
    shutil.copy(FIXTURES / "keys/encrypted.key", path)
    original, change = path.read_bytes(), ["passphrase", "set", "--key", "key"]
    user.run_local(*change, status=2, VIDALIA_PASSPHRASE=PASSPHRASE)
    user.variables["VIDALIA_NEW_PASSPHRASE"] = OTHER_PASSPHRASE
    user.run_local(*change, status=2, VIDALIA_PASSPHRASE="wrong")
    assert path.read_bytes() == original
    user.run_local(*change, VIDALIA_PASSPHRASE=PASSPHRASE)

    # libsodium decrypts the file by its description.
    stored = json.loads(path.read_bytes())
    fields = stored["key_source"]["encrypted_seed"]
    costs = fields["iteration_count"], fields["memory_kib"] * 1024
    seed = crypto_aead_xchacha20poly1305_ietf_decrypt(
        bytes.fromhex(fields["ciphertext"] + fields["tag"]),
        bytes.fromhex(stored["public_key"]),
        bytes.fromhex(fields["nonce"]),
        argon2id.kdf(32, OTHER_PASSPHRASE.encode(), bytes.fromhex(fields["salt"]), *costs),
    )
    plain = json.loads((FIXTURES / "account.key").read_bytes())
    assert seed.hex() == plain["seed"]

    removal = ["passphrase", "remove", "--key", "key"]
    user.run_local(*removal, status=2, VIDALIA_PASSPHRASE=PASSPHRASE)
    user.run_local(*removal, VIDALIA_PASSPHRASE=OTHER_PASSPHRASE)
    assert json.loads(path.read_bytes()) == plain
    assert list(user.directory.iterdir()) == [path]
    for kind in ("pkcs11", "command"):
        shutil.copy(FIXTURES / f"keys/{kind}.key", path)
        assert user.run_local("show-key", "--key", "key")["protection"] == kind
        assert "not in this file" in user.run_local(*change, status=2)["error"]


def test_delete_plain_copy_that_killed_command_has_left(user: User) -> None:
    for name in ("key", ".tmpOther"):
        user.run_local("keygen", "--output", name)
    shutil.copy(user.directory / "key", user.directory / ".tmpsTxqNP")
    user.run_local("passphrase", "set", "--key", "key", VIDALIA_NEW_PASSPHRASE=PASSPHRASE)
    assert sorted(path.name for path in user.directory.iterdir()) == [".tmpOther", "key"]


def test_prompt_for_passphrase_without_echo(user: User) -> None:
    generation, line = "keygen --output key --encrypt", f"{PASSPHRASE}\n"
    status, screen = user.answer_prompts(generation, [line, "typo\n"])
    assert (status, "differ" in screen) == (2, True)
    assert user.answer_prompts(generation, ["\x03"])[0] != 0
    assert not list(user.directory.iterdir())
    status, screen = user.answer_prompts(generation, [line, line])
    assert (status, PASSPHRASE in screen) == (0, False)
    assert user.answer_prompts("passphrase remove --key key", [line])[0] == 0
    assert "seed" in json.loads((user.directory / "key").read_bytes())


def test_sign_on_token(user: User) -> None:
    token = user.create_token()
    generation = ["keygen", *token, "--key-label", "lending", "--output"]
    assert "VIDALIA_PIN" in user.run_local(*generation, "main.key", status=2)["error"]
    refusal = user.run_local(*generation, "main.key", status=2, VIDALIA_PIN=OTHER_PASSPHRASE)
    assert "PIN is wrong" in refusal["error"]
    user.variables["VIDALIA_PIN"] = PIN
    user.run_local(*generation, "absent/main.key", status=2)
    public_key = user.run_local(*generation, "main.key")["public_key"]
    assert "in use" in user.run_local(*generation, "second.key", status=2)["error"]
    link = ["link-key", "--output", "copy.key", "--key-label"]
    for options, expected in [
        (["absent", *token], "found 0"),
        (["lending", *token[:3], "absent"], '["bank"]'),
        (["lending", "--pkcs11-module", "absent.so", *token[2:]], "cannot load the module"),
    ]:
        assert expected in user.run_local(*link, *options, status=2)["error"]
    assert user.run_local(*link, "lending", *token)["public_key"] == public_key
    run_trading_day(user, 11, "pkcs11")

    user.run_local("keygen", *token, "--key-label", "next", "--output", "next.key")
    user.run_remote("rotate-key", "--key", "main.key", "--new-key", "next.key")
    user.run_remote("transfer", "--key", "next.key", "--receipt", 411, "--to", 42)

    require_programs("pkcs11-tool")
    listing = ["pkcs11-tool", "--module", MODULE, "--pin", PIN, "-O", "--type", "privkey"]
    objects = subprocess.check_output(listing, env=os.environ | user.variables, text=True)
    assert objects.count("always sensitive, never extractable, local") == 2


def test_describe_each_request_to_signer_command(user: User) -> None:
    user.variables |= {"VIDALIA_PIN": PIN, "VIDALIA_NEW_PIN_FILE": "absent"}
    user.link_signer("main.key", RECORDING_SIGNER)
    run_trading_day(user, 0, "command")
    issue = "issue --receipt-number A-1 --holder 42 --commodity corn --grade 2 --quantity 1t"
    user.run_remote(*issue.split(), "--key", "main.key")

    calls, namespace = user.read_calls(), b"vidalia/req/v1"
    for call in calls:
        content = bytes.fromhex(call["registry_id"] + call["public_key"] + call["body"])
        assert call["message"] == (b"\x0e" + namespace + sha256(namespace + content).digest()).hex()
        assert (call["format_version"], call["argv"]) == (1, ["$HOME; *"])
        assert not [name for name in call["variables"] if re.match("VIDALIA.*(PIN|PASS)", name)]
    purposes = ["probe"] * 2 + ["request"] * 2 + ["deal_leg"] + ["request"] * 4
    assert [call["purpose"] for call in calls] == purposes
    transfer, _, leg, lock, submission, delegation, condition = (
        call["request"]["operations"][-1] for call in calls[2:]
    )
    assert transfer == {"transfer": {"receipt": {"id": 0, "version": 0}, "to": 42}}
    assert calls[4]["deal"]["legs"] == [{"account": 0, "operations": [leg]}]
    assert list(lock["extension"]) == ["lock_deal"]
    assert submission["extension"]["submit_deal"]["deal"] == calls[4]["deal"]
    assert delegation["extension"]["add_delegate"]["operations"] == ["transfer"]
    issuance, _ = calls[-1]["request"]["operations"]
    assert json.loads(issuance["issue"]["terms_text"])["receipt_number"] == "A-1"
    assert condition["extension"]["new_number"]["first_serial"] == issuance["issue"]["serial"]


def test_apply_policy_of_documented_signer(user: User) -> None:
    source = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/keys.md").read_text(), re.S)[0]
    user.link_signer("policy.key", source)
    user.adopt_key(13, "policy.key")
    elsewhere = User(user.devnet, user.directory.parent)
    transfer = ["transfer", "--key", user.directory / "policy.key", "--receipt", 13, "--to"]
    assert "only transfers to account 42" in elsewhere.run_remote(*transfer, 43, status=1)["error"]
    elsewhere.run_remote(*transfer, 42)


def test_send_nothing_without_valid_signature(user: User) -> None:
    user.link_signer("key", RECORDING_SIGNER, "--signer-timeout-seconds", 5)
    user.adopt_key(14, "key")
    transfer = ["transfer", "--key", "key", "--receipt", 14, "--to", 42]
    for fault, status, expected in [
        ("print(key.sign(message).signature.hex()); sys.exit('\\x1b[2Jno')", 1, r"\u{1b}[2Jno"),
        ("sys.exit()", 4, "no signature"),
        ("print('x' * 10**7)", 4, "no signature"),
        ("message += b'x'", 4, "not valid"),
        ("key = SigningKey.generate()", 4, "not valid"),
        ("os.kill(os.getpid(), 9)", 4, "signal"),
        ("time.sleep(600)", 4, "within 5 s"),
    ]:
        user.set_fault(fault)
        result = user.run_remote(*transfer, status=status)
        assert (list(result), expected in result["error"]) == (["error"], True), result
    user.set_fault("time.sleep(3)")
    assert "expired" in user.run_remote(*transfer, "--timeout-seconds", 3, status=4)["error"]
    call_count = len(user.read_calls())
    (user.directory / "key").chmod(0o620)
    assert "other users" in user.run_remote(*transfer, status=2)["error"]
    assert (user.fetch_holder(14), len(user.read_calls())) == (14, call_count)
    (user.directory / "key").chmod(0o600)
    # A daemon keeps the streams open beyond the timeout.
    user.set_fault("os.fork() or os.execlp('sleep', 'sleep', '8')")
    user.run_remote(*transfer)


def test_kill_descendants_of_signer_after_timeout(user: User) -> None:
    user.link_signer("key", RECORDING_SIGNER, "--signer-timeout-seconds", 5)
    user.adopt_key(16, "key")
    # Each descendant inherits the pipe, so its reader sees the end only after all have ended.
    os.mkfifo(user.directory / "pipe")
    reader = os.open(user.directory / "pipe", os.O_RDONLY | os.O_NONBLOCK)
    user.set_fault("os.system('(echo started; setsid sleep 30; true) >pipe & wait')")
    result = user.run_remote("transfer", "--key", "key", "--receipt", 16, "--to", 42, status=4)
    assert ("within 5 s" in result["error"], os.read(reader, 100)) == (True, b"started\n")
    assert select.select([reader], [], [], 10)[0] == [reader]
    assert os.read(reader, 100) == b""
    os.close(reader)


def test_transfer_file_with_slow_signer_that_then_refuses(user: User) -> None:
    user.link_signer("key", RECORDING_SIGNER)
    user.adopt_key(15, "key")
    rows = "".join(f"{15 + index * ACCOUNT_COUNT},42\n" for index in range(4))
    (user.directory / "sales.csv").write_text(f"receipt_id,to\n{rows}")
    user.set_fault("time.sleep(1.1); assert len(open('calls.jsonl').readlines()) <= 4")
    command = ["transfer-file", "sales.csv", "--key", "key"]
    assert "stopped after 2 transfers" in user.run_remote(*command, status=1)["error"]
    user.set_fault("")
    result = user.run_remote(*command)
    assert (result["existing_count"], result["committed_count"]) == (2, 2)


def test_refuse_protected_file_in_packages(applications: dict[str, Application]) -> None:
    text = json.dumps((FIXTURES / "keys/encrypted.key").read_text())
    sources = {
        "javascript": f'(await import("vidalia-client")).AccountKey.parseFile({text});',
        "python": f"from vidalia import AccountKey; AccountKey.parse_file({text})",
    }
    for language, source in sources.items():
        with pytest.raises(CommandError, match="only the vidalia command opens"):
            applications[language].run_source(source)
