//! Fills in a command's `{cram}` and its like.
//!
//! Each becomes a variable, within the quotes that its place needs. So the shell never reads a name as code, however
//! a command is quoted.

pub const CRAM: &str = "LOGSTEP_CRAM";
pub const REFERENCE: &str = "LOGSTEP_REFERENCE";
pub const SAMPLE: &str = "LOGSTEP_SAMPLE";
pub const SEX: &str = "LOGSTEP_SEX";

const ALL: [(&str, &str); 5] = [
    ("{cram}", CRAM),
    ("{reference}", REFERENCE),
    ("{sample}", SAMPLE),
    ("{sex}", SEX),
    ("{out}", "LOGSTEP_OUT"),
];

/// Whether the results of a `script` may depend on the sample's sex.
pub fn names_sex(script: &str) -> bool {
    fill(script).contains(SEX)
}

/// Other braces stay, and so do those of `${sample}` and `\{sample}`.
pub fn fill(script: &str) -> String {
    // The character that ends each construct which is open.
    let (mut open, mut filled, mut rest) = (Vec::new(), String::new(), script);
    while let Some(next) = rest.chars().next() {
        let within = open.last().copied();
        let placeholder = ALL.iter().find(|(word, _)| rest.starts_with(word));
        if let Some((word, variable)) = placeholder.filter(|_| !filled.ends_with('$')) {
            filled += &match within {
                Some('"') => format!("${{{variable}}}"),
                Some('\'') => format!(r#"'"${{{variable}}}"'"#),
                _ => format!(r#""${{{variable}}}""#),
            };
            rest = &rest[word.len()..];
            continue;
        }
        let mut taken = next.len_utf8();
        let starts_word = filled.chars().next_back().is_none_or(char::is_whitespace);
        match (within, next) {
            _ if within == Some(next) => _ = open.pop(),
            (Some('\'' | '\n'), _) => {}
            (_, '\\') => taken += rest[taken..].chars().next().map_or(0, char::len_utf8),
            (_, '`') => open.push('`'),
            (Some('"'), '(') if filled.ends_with('$') => open.push(')'),
            (Some('"'), _) => {}
            (_, '\'' | '"') => open.push(next),
            (_, '(') => open.push(')'),
            (_, '#') if starts_word => open.push('\n'),
            _ => {}
        }
        filled += &rest[..taken];
        rest = &rest[taken..];
    }
    filled
}

#[test]
fn a_name_stays_one_word_of_text_however_it_is_quoted() {
    const NAME: &str = r#"a  b'"$(exit 1)`x`;*\"#;
    for (script, printed) in [
        ("printf %s/ {sample} x{sample}", "NAME/xNAME/"),
        (r#"printf %s/ "<{sample}>" '<{sample}>' "it's {sample}""#, "<NAME>/<NAME>/it's NAME/"),
        (r#"printf %s/ "$(printf %s/ {sample} '{sample}') {sample}""#, "NAME/NAME/ NAME/"),
        ("# it's\n(printf %s/ {sample})", "NAME/"),
        (r"sample=1; printf %s/ ${sample} \{sample} {a,b} '{print}'", "1/{sample}/a/b/{print}/"),
    ] {
        let mut bash = std::process::Command::new("bash");
        let output = bash.args(["-c", &fill(script)]).env(SAMPLE, NAME).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&output.stdout), printed.replace("NAME", NAME));
    }
}
