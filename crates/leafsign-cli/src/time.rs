//! Times and durations on the command line. Output is in UTC.

use jiff::{Span, SpanRelativeTo, Timestamp};

/// Formats Unix milliseconds as RFC 3339.
pub fn format_time(time_ms: u64) -> String {
    match i64::try_from(time_ms).ok().and_then(|time_ms| Timestamp::from_millisecond(time_ms).ok())
    {
        Some(timestamp) => format!("{timestamp:.0}"),
        None => "after the year 9999".into(),
    }
}

/// Parses a positive duration such as `90d` or `1h30m` into seconds; a bare number is seconds.
pub fn parse_duration_seconds(text: &str) -> Result<u64, String> {
    let parse_span = || {
        let duration =
            text.parse::<Span>().ok()?.to_duration(SpanRelativeTo::days_are_24_hours()).ok()?;
        u64::try_from(duration.as_secs()).ok()
    };
    let seconds = text.parse().ok().or_else(parse_span).filter(|&seconds| seconds > 0);
    seconds
        .ok_or_else(|| "expected a duration of at least 1 second, such as 45s, 12h or 90d".into())
}

/// Parses an RFC 3339 time, a date (midnight UTC) or a duration before now into Unix milliseconds.
pub fn parse_time_ms(text: &str) -> Result<u64, String> {
    let timestamp = text.parse::<Timestamp>().or_else(|_| format!("{text}T00:00:00Z").parse());
    let convert_to_ms = |timestamp: Timestamp| timestamp.as_millisecond().max(0) as u64;
    match (timestamp, parse_duration_seconds(text)) {
        (Ok(timestamp), _) => Ok(convert_to_ms(timestamp)),
        // A bare number could be a year or a Unix time.
        (_, Ok(seconds)) if text.parse::<u64>().is_err() => {
            Ok(convert_to_ms(Timestamp::now()).saturating_sub(seconds.saturating_mul(1000)))
        }
        _ => Err("expected a time with an offset (2027-01-07T09:30:00Z), a UTC date (2027-01-07) or an age (2h)".into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_durations() {
        assert_eq!(parse_duration_seconds("90d"), Ok(90 * 86_400));
        assert_eq!(parse_duration_seconds("1h30m"), Ok(5400));
        assert_eq!(parse_duration_seconds("45"), Ok(45));
        for text in ["0", "-1h", "1 month", ""] {
            assert!(parse_duration_seconds(text).is_err(), "{text:?}");
        }
    }

    #[test]
    fn parses_only_unambiguous_times() {
        assert_eq!(parse_time_ms("1970-01-02"), Ok(86_400_000));
        assert_eq!(parse_time_ms("1970-01-01T02:00:00+01:00"), Ok(3_600_000));
        let age_ms = Timestamp::now().as_millisecond() - parse_time_ms("2h").unwrap() as i64;
        assert!((age_ms - 7_200_000).abs() < 600_000, "age_ms is {age_ms}");
        for text in ["2027-01-07T09:30:00", "01/02/2027", "1799350000"] {
            assert!(parse_time_ms(text).is_err(), "{text:?}");
        }
    }
}
