"""Builds a later release from a copy of the source, with one more protocol version."""

import subprocess
from pathlib import Path

from programs import PACKAGES_DIRECTORY, run_json_command

_REPOSITORY = PACKAGES_DIRECTORY.parent
_EDITS = {
    "crates/types/src/rules.rs": {"NEWEST: Self = Self::V5;": "NEWEST: Self = Self(6);"},
    # Protocol version 6 allows a split into two parts only.
    "crates/ledger/src/operations.rs": {
        "(2..=MAX_SPLIT_PARTS).contains(&quantities.len()),": """
            (2..=MAX_SPLIT_PARTS).contains(&quantities.len())
                && (quantities.len() == 2 || !self.rules.has_version(ProtocolVersion(6))),"""
    },
}


def _copy_source(destination: Path) -> None:
    """Writes only changed files, so that a later build is incremental."""
    paths = [*_REPOSITORY.glob("Cargo.*"), *_REPOSITORY.glob("crates/**/*")]
    contents = {str(p.relative_to(_REPOSITORY)): p.read_bytes() for p in paths if p.is_file()}
    for name, edits in _EDITS.items():
        for old, new in edits.items():
            assert contents[name].count(old.encode()) == 1, f"expected {old!r} once in {name}"
            contents[name] = contents[name].replace(old.encode(), new.encode())
    for path in destination.glob("crates/**/*"):
        if path.is_file() and str(path.relative_to(destination)) not in contents:
            path.unlink()
    for name, content in contents.items():
        path = destination / name
        if not path.exists() or path.read_bytes() != content:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)


def build_next_release() -> str:
    """Returns the path of the `vidalia` binary."""
    metadata = run_json_command("cargo", "metadata", "--no-deps", "--format-version=1")
    directory = Path(metadata["target_directory"], "next-release")
    _copy_source(directory)
    command = ["cargo", "build", "--locked", "--package=vidalia", "--target-dir=target"]
    subprocess.run(command, cwd=directory, check=True)
    return str(directory / "target/debug/vidalia")


if __name__ == "__main__":
    build_next_release()
