"""Percentiles and Markdown tables."""

from collections.abc import Iterable, Sequence


def find_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(fraction * len(ordered)), len(ordered) - 1)] if ordered else float("nan")


def format_percentiles(values: Sequence[float], *fractions: float, digits: int = 0) -> str:
    return "; ".join(f"{find_percentile(values, fraction):.{digits}f}" for fraction in fractions)


def print_table(title: str, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n{title}\n")
    for row in [header, ["---"] * len(header), *rows]:
        print("| " + " | ".join(map(str, row)) + " |")
