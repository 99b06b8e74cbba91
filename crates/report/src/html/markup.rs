//! Text made safe for a page, and numbers made easy to read.

/// Text from anywhere, safe both between tags and inside a quoted attribute.
pub fn escape(text: &str) -> String {
    let entities = [('&', "&amp;"), ('<', "&lt;"), ('>', "&gt;"), ('"', "&quot;"), ('\'', "&#39;")];
    entities.into_iter().fold(text.to_owned(), |text, (from, to)| text.replace(from, to))
}

/// `body` is markup, and `title` is text.
pub fn section(title: &str, body: &str) -> String {
    format!("<section><h2>{}</h2>\n{body}</section>", escape(title))
}

/// A list of names and values, both text.
pub fn facts<'a>(rows: impl IntoIterator<Item = (&'a str, String)>) -> String {
    let row =
        |(name, value): (&str, String)| format!("<tr><th>{}<td>{}\n", escape(name), escape(&value));
    format!("<table class=facts>{}</table>", rows.into_iter().map(row).collect::<String>())
}

/// Names each colour of a chart, by its class in the style sheet.
pub fn legend<'a>(entries: impl IntoIterator<Item = (&'a str, String)>) -> String {
    let entry = |(class, text): (&str, String)| {
        format!("<span><i class={class}></i>{}</span>", escape(&text))
    };
    format!("<p class=legend>{}</p>", entries.into_iter().map(entry).collect::<String>())
}

/// `1,234,567`.
pub fn count(number: u64) -> String {
    match number {
        0..1000 => number.to_string(),
        _ => format!("{},{:03}", count(number / 1000), number % 1000),
    }
}

/// A measurement, with fewer decimals the larger it is.
pub fn figure(value: f64) -> String {
    match value.abs() {
        _ if !value.is_finite() => "-".to_owned(),
        size if size >= 1000.0 || value.fract() == 0.0 => {
            format!("{}{}", if value < 0.0 { "-" } else { "" }, count(size.round() as u64))
        }
        10.0.. => format!("{value:.1}"),
        _ => format!("{value:.2}"),
    }
}

/// In the largest unit of which there are at least two.
pub fn duration(seconds: f64) -> String {
    let (unit_seconds, unit) = time_unit(seconds);
    format!("{} {unit}", figure(seconds / unit_seconds))
}

/// The unit in which to give `seconds`, and its length.
pub fn time_unit(seconds: f64) -> (f64, &'static str) {
    let units = [(86_400.0, "days"), (3600.0, "h"), (60.0, "min")];
    units.into_iter().find(|(length, _)| seconds >= 2.0 * length).unwrap_or((1.0, "s"))
}
