//! The values of `--valid-for` and `--delay`.

use std::time::Duration;

use jiff::{Span, SpanRelativeTo};

/// Parses a positive duration such as `90s`, `30m`, `2h` or `7d`. A bare integer counts seconds.
pub fn parse_duration(text: &str) -> Result<Duration, &'static str> {
    let parse_span = || {
        let span: Span = text.parse().ok()?;
        span.to_duration(SpanRelativeTo::days_are_24_hours())
            .ok()?
            .try_into()
            .ok()
    };
    (text
        .parse::<u32>()
        .ok()
        .map(|seconds| Duration::from_secs(seconds.into())))
    .or_else(parse_span)
    .filter(|duration| duration.as_millis() > 0)
    .ok_or("expected a positive duration such as 90s, 30m, 2h or 7d")
}

/// Returns `duration_ms` in the largest unit that divides it.
pub fn format_duration(duration_ms: u64) -> String {
    let units = [
        (86_400_000, "d"),
        (3_600_000, "h"),
        (60_000, "m"),
        (1_000, "s"),
    ];
    let unit = units
        .into_iter()
        .find(|unit| duration_ms.is_multiple_of(unit.0));
    let (unit_ms, name) = unit.unwrap_or((1, "ms"));
    format!("{}{name}", duration_ms / unit_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_units_up_to_days() {
        let actual = ["90", "90s", "30m", "1h 30m", "7d"]
            .map(|text| parse_duration(text).unwrap().as_secs());
        assert_eq!(actual, [90, 90, 1_800, 5_400, 604_800]);
        assert!(
            ["", "0", "-1h", "1mo", "soon"]
                .iter()
                .all(|text| parse_duration(text).is_err())
        );
    }
}
