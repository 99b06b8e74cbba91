//! Sizes, as users write and read them.

use std::num::NonZeroU64;

/// Reads a size such as `64MiB`, `1.5GB`, `512M` or `4096`.
///
/// `KB`, `MB`, `GB` and `TB` are powers of 1,000. A bare `K`, `M`, `G` or `T` is a power of 1,024,
/// as it is in Slurm.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let malformed = || format!("`{text}` is not a size such as 4096, 64MiB or 1.5GB");
    let digits = text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len());
    let (number, unit) = text.split_at(digits);
    let unit: u64 = match unit.trim().to_ascii_lowercase().as_str() {
        "" | "b" => 1,
        "k" | "kib" => 1 << 10,
        "m" | "mib" => 1 << 20,
        "g" | "gib" => 1 << 30,
        "t" | "tib" => 1 << 40,
        "kb" => 1_000,
        "mb" => 1_000_000,
        "gb" => 1_000_000_000,
        "tb" => 1_000_000_000_000,
        _ => return Err(malformed()),
    };
    let bytes = number.parse::<f64>().map_err(|_| malformed())? * unit as f64;
    // Beyond 2^53 a float cannot represent every whole number.
    if bytes > (1u64 << 53) as f64 {
        return Err(format!("`{text}` is too large"));
    }
    Ok(bytes.round() as u64)
}

/// Writes a size for people, in a form that [`parse_size`] reads.
pub fn format_size(bytes: u64) -> String {
    const UNITS: [&str; 6] = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
    let power = (bytes.max(1).ilog2() as usize / 10).min(UNITS.len() - 1);
    let number = format!("{:.1}", bytes as f64 / (1u64 << (10 * power)) as f64);
    format!("{} {}", number.trim_end_matches(".0"), UNITS[power])
}

/// Reads a size that is not 0.
pub fn parse_task_size(text: &str) -> Result<NonZeroU64, String> {
    NonZeroU64::new(parse_size(text)?).ok_or("a task needs some input".to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_have_binary_and_decimal_units() {
        assert_eq!(parse_size("16"), Ok(16));
        assert_eq!(parse_size("16B"), Ok(16));
        assert_eq!(parse_size("64MiB"), Ok(64 << 20));
        assert_eq!(parse_size("2g"), Ok(2 << 30));
        assert_eq!(parse_size("1.5GB"), Ok(1_500_000_000));
        for bad in ["", "MiB", "-1", "1.2.3", "5 parsecs", "99999999TiB"] {
            assert!(parse_size(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn sizes_are_written_as_they_are_read() {
        for text in ["0 B", "100 B", "1 KiB", "32 MiB", "1.5 GiB"] {
            assert_eq!(format_size(parse_size(text).unwrap()), text);
        }
    }
}
