from collections.abc import Iterator
from pathlib import Path

import pytest

from devnet import Devnet, start_devnet
from programs import (
    PACKAGES_DIRECTORY,
    Application,
    install_javascript_package,
    install_python_package,
    run_command,
)


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    """The tests of a module share it in any order, so each needs its own receipts."""
    with start_devnet(tmp_path_factory.mktemp("devnet")) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def applications(tmp_path_factory: pytest.TempPathFactory) -> dict[str, Application]:
    return {
        "javascript": install_javascript_package(tmp_path_factory.mktemp("javascript")),
        "python": install_python_package(tmp_path_factory.mktemp("python")),
    }


@pytest.fixture(scope="module")
def page_file(devnet: Devnet) -> Path:
    path = devnet.directory.with_name("index.html")
    script = PACKAGES_DIRECTORY.with_name("scripts") / "build-page"
    run_command(script, "--registry", devnet.registry_file, "--output", path)
    return path
