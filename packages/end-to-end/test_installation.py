"""The Debian package, its service and completions, and the dashboard (docs/installation.md)."""

import json
import math
import os
import re
import signal
import subprocess
import time
import urllib.parse
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from devnet import build_binary, reserve_ports, start_devnet
from programs import REPOSITORY, JsonObject, require_programs, run_command

DEPLOY_DIRECTORY = REPOSITORY / "deploy"


def wait_until(description: Callable[[], str], is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not is_done():
        assert time.monotonic() < deadline, f"timeout: {description()}"
        time.sleep(0.5)


def check_completions(root: Path) -> None:
    share = root / "usr/share"
    bash = (
        f"source {share}/bash-completion/completions/vidalia; COMP_WORDS=(vidalia keygen --enc);"
        'COMP_CWORD=2; _vidalia vidalia --enc keygen; echo "${COMPREPLY[@]}"'
    )
    assert run_command("bash", "-c", bash).split() == ["--encrypt"]
    fish = f"source {share}/fish/vendor_completions.d/vidalia.fish; complete -C 'vidalia deal su'"
    assert run_command("fish", "--no-config", "-c", fish).startswith("submit\t")
    zsh = (
        f"fpath+={share}/zsh/vendor-completions; autoload compinit; compinit -u -D;"
        "autoload +X $_comps[vidalia] && functions $_comps[vidalia]"
    )
    assert "--pkcs11-module" in run_command("zsh", "-f", "-c", zsh)


def test_run_demo_from_unpacked_package(tmp_path: Path) -> None:
    require_programs("dh", "help2man", "lintian", "systemd-analyze", "fish", "zsh")
    fast_compression = ["env", "DPKG_DEB_COMPRESSOR_TYPE=gzip", "DPKG_DEB_COMPRESSOR_LEVEL=1"]
    script = REPOSITORY / "scripts/build-package"
    package = run_command(*fast_compression, script, tmp_path, build_binary()).strip()
    root, control = tmp_path / "root", tmp_path / "control"
    run_command("dpkg-deb", "--extract", package, root)
    run_command("dpkg-deb", "--control", package, control)
    binary = root / "usr/bin/vidalia"
    assert "committed" in run_command("env", "-i", binary, "demo", directory=tmp_path)
    run_command("lintian", "--fail-on", "error,warning", package)
    check_completions(root)

    # A removal or a purge deletes only what the package lists, or what these scripts name.
    assert not (root / "var").exists()
    exclusion_file = "/etc/needrestart/conf.d/vidalia.conf"
    assert (control / "conffiles").read_text().split() == [exclusion_file]
    for name in ("prerm", "postrm"):
        assert not re.search(
            r"/var/lib|\brm\b|tmpfiles|userdel|deluser", (control / name).read_text()
        )
    assert not re.search(r"invoke|systemctl.*start", (control / "postinst").read_text())
    find_overrides = (
        "do shift; %rules = %{$nrconf{override_rc}}; for $unit (@ARGV) {"
        'print "$unit=$rules{$_} " for grep { $unit =~ $_ } keys %rules }'
    )
    units = ["vidalia.service", "vidalia-gateway.service", "nginx.service"]
    overrides = run_command("perl", "-e", find_overrides, f"{root}{exclusion_file}", *units)
    assert overrides.split() == ["vidalia.service=0", "vidalia-gateway.service=0"]

    for name in ("vidalia.service", "vidalia-gateway.service"):
        unit = next(root.rglob(name)).read_text()
        assert "ExecStart=/usr/bin/vidalia " in unit
        (tmp_path / name).write_text(unit.replace("/usr/bin/vidalia", str(binary)))
        command = ["systemd-analyze", "verify", "--man=no", str(tmp_path / name)]
        result = subprocess.run(command, capture_output=True, text=True, check=True)
        assert "vidalia" not in result.stdout + result.stderr


def test_wait_for_clock_once_a_boot(tmp_path: Path) -> None:
    unit = (DEPLOY_DIRECTORY / "vidalia.service").read_text().replace("\\\n", " ")
    script = re.findall(r"ExecStartPre=/bin/sh -c '(.*)'", unit)[0].replace("$$", "$")
    timedatectl, calls = tmp_path / "timedatectl", tmp_path / "calls"
    # It fails, then reports no synchronization twice, then one, and then none again.
    timedatectl.write_text(
        f'#!/bin/sh\necho "$*" >>{calls}\n'
        f"case $(wc -l <{calls}) in 1) exit 1 ;; 4) echo yes ;; *) echo no ;; esac\n"
    )
    timedatectl.chmod(0o755)
    variables = [f"PATH={tmp_path}:{os.environ['PATH']}", f"RUNTIME_DIRECTORY={tmp_path}"]
    for is_first_start in (True, False):
        output = run_command("env", *variables, "sh", "-c", script, timeout_s=60)
        assert ("waiting" in output) == is_first_start
        assert calls.read_text().splitlines() == ["show --property=NTPSynchronized --value"] * 4
    # The real program parses these options, and then prints its version instead of using D-Bus.
    require_programs("timedatectl")
    run_command("timedatectl", *calls.read_text().splitlines()[0].split(), "--version")


def fetch_data(port: int, path: str, **parameters: object) -> JsonObject:
    url = f"http://127.0.0.1:{port}/api/v1/{path}?{urllib.parse.urlencode(parameters)}"
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        document: JsonObject = json.load(response)
    return document


def has_samples(port: int, expression: str) -> bool:
    """Returns whether `expression` has had a finite value within the last minute."""
    query = expression.replace("$instance", ".+").replace("$__rate_interval", "10s")
    now = time.time()
    data = fetch_data(port, "query_range", query=query, start=now - 60, end=now, step=1)["data"]
    return any(math.isfinite(float(value)) for row in data["result"] for _, value in row["values"])


def start_prometheus(stack: ExitStack, directory: Path, targets: list[str]) -> int:
    """Starts it with deploy/prometheus.yml at a faster pace, and returns its port."""
    configuration = (DEPLOY_DIRECTORY / "prometheus.yml").read_text().replace(": 5s", ": 1s")
    configuration = configuration.replace('["127.0.0.1:7002"]', json.dumps(targets))
    configuration = configuration.replace("/usr/share/vidalia", str(DEPLOY_DIRECTORY))
    assert "7002" not in configuration.replace(json.dumps(targets), "")
    (directory / "prometheus.yml").write_text(configuration)
    port = reserve_ports(stack)
    options = [f"--web.listen-address=127.0.0.1:{port}", "--storage.tsdb.path=samples"]
    command = ["prometheus", "--config.file=prometheus.yml", *options]
    process = stack.enter_context(subprocess.Popen(command, cwd=directory))
    stack.callback(process.kill)

    def has_scraped() -> bool:
        assert process.poll() is None
        with suppress(OSError):
            return has_samples(port, f"count(rate(vidalia_height[10s])) == {len(targets)}")
        return False

    wait_until(lambda: "the first scrapes", has_scraped)
    return port


def test_get_data_for_each_query_of_dashboard(tmp_path: Path) -> None:
    require_programs("prometheus")
    dashboard = json.loads((DEPLOY_DIRECTORY / "dashboard.json").read_bytes())
    targets = [target for panel in dashboard["panels"] for target in panel["targets"]]
    with ExitStack() as stack:
        devnet = stack.enter_context(start_devnet(tmp_path))
        operators = devnet.read_registry()["operators"]
        api_ports = [int(operator["api_url"].rpartition(":")[2]) for operator in operators]
        port = start_prometheus(stack, tmp_path, [f"127.0.0.1:{api + 2}" for api in api_ports])
        devnet.run_as_account(7, "transfer", "--receipt", 7, "--to", 42)

        # One stopped operator causes missing shares and an alert, and two cause a restriction.
        os.kill(operators[3]["pid"], signal.SIGKILL)
        wait_until(
            lambda: "missing shares", lambda: has_samples(port, "vidalia_missing_shares_total")
        )
        os.kill(operators[2]["pid"], signal.SIGKILL)
        pending = {target["expr"] for target in targets}

        def have_all_samples() -> bool:
            pending.difference_update([query for query in pending if has_samples(port, query)])
            return not pending

        wait_until(lambda: f"no data for {pending}", have_all_samples)
        label_names = set(fetch_data(port, "labels")["data"])
        legends = " ".join(target["legendFormat"] for target in targets)
        assert set(re.findall(r"{{(\w+)}}", legends)) <= label_names
        variable = dashboard["templating"]["list"][1]["query"]
        selector, label = re.findall(r"label_values\((.*), (\w+)\)", variable)[0]
        instances = fetch_data(port, f"label/{label}/values", **{"match[]": selector})["data"]
        assert len(instances) == len(operators)
