"""The shared test vectors; `packages/vectors/README.md` describes the file."""

import json
from pathlib import Path
from typing import Any

_DIRECTORY = Path(__file__).parents[2] / "vectors"
VECTORS: dict[str, Any] = json.loads((_DIRECTORY / "vectors.json").read_bytes())
HISTORY_VECTORS: dict[str, Any] = json.loads((_DIRECTORY / "history.json").read_bytes())
BLOCK_VECTORS: dict[str, Any] = json.loads((_DIRECTORY / "blocks.json").read_bytes())
COMMITTEE_VECTORS: dict[str, Any] = json.loads((_DIRECTORY / "committee.json").read_bytes())
FEED_CASES: list[dict[str, Any]] = json.loads((_DIRECTORY / "feeds.json").read_bytes())
TEXTS: dict[str, str] = {name: document["text"] for name, document in VECTORS["documents"].items()}
