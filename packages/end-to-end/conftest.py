import os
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
def artifact_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The directory of the packed packages, which all workers of one run share."""
    directory = tmp_path_factory.getbasetemp()
    return (directory.parent if "PYTEST_XDIST_WORKER" in os.environ else directory) / "artifacts"


@pytest.fixture(scope="session")
def applications(
    tmp_path_factory: pytest.TempPathFactory, artifact_directory: Path
) -> dict[str, Application]:
    create_directory = tmp_path_factory.mktemp
    return {
        "javascript": install_javascript_package(
            artifact_directory, create_directory("javascript")
        ),
        "python": install_python_package(artifact_directory, create_directory("python")),
    }


@pytest.fixture(scope="module")
def page_file(devnet: Devnet) -> Path:
    path = devnet.directory.with_name("index.html")
    script = PACKAGES_DIRECTORY.with_name("scripts") / "build-page"
    run_command(script, "--registry", devnet.registry_file, "--output", path)
    return path
