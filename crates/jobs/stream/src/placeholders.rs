//! Fills in a command's `{cram}` and its like.
//!
//! Each becomes a variable, within the quotes that its place needs, so the shell never reads a name as code. One in a
//! place that the parser does not vouch for is refused.

use anyhow::{Result, bail};

use crate::syntax::{Quoting, Script};

/// Each of the `placeholders` is a word in braces, and its variable. Other braces stay, and so do those of `${word}` and
/// `\{word}`.
pub fn fill_placeholders(script: &str, placeholders: &[(&str, &str)]) -> Result<String> {
    let braces = Script::parse(script).braces;
    let (mut filled, mut copied) = (String::new(), 0);
    for (at, _) in script.match_indices('{').filter(|(at, _)| !script[..*at].ends_with('$')) {
        let Some((word, variable)) = placeholders.iter().find(|it| script[at..].starts_with(it.0))
        else {
            continue;
        };
        let (before, after) = match braces.get(&at) {
            Some(Quoting::Bare) => ("\"", "\""),
            Some(Quoting::Single) => ("'\"", "\"'"),
            Some(Quoting::WithEscapes) => ("'\"", "\"$'"),
            Some(Quoting::Double) => ("", ""),
            Some(Quoting::Inert) => continue,
            None => bail!(
                "{word} on line {} cannot be filled in. It is in a here-document whose end is quoted, in ${{...}} or a \
                 sum, or in text that logstep cannot parse. Read the variable {variable} there. If the braces are \
                 another program's, move that text to a file",
                script[..=at].lines().count()
            ),
        };
        filled += &format!("{}{before}${{{variable}}}{after}", &script[copied..at]);
        copied = at + word.len();
    }
    Ok(filled + &script[copied..])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(script: &str) -> Result<String> {
        fill_placeholders(script, &[("{sample}", "SAMPLE")])
    }

    #[test]
    fn a_name_stays_one_word_of_text_however_it_is_quoted() {
        const NAME: &str = r#"a  b'"$(exit 1)`x`;*\"#;
        for (script, printed) in [
            ("printf %s/ {sample} x{sample}", "NAME/xNAME/"),
            (r#"printf %s/ "<{sample}>" '<{sample}>' "it's {sample}""#, "<NAME>/<NAME>/it's NAME/"),
            (r#"printf %s/ "$(printf %s/ {sample} '{sample}') {sample}""#, "NAME/NAME/ NAME/"),
            ("# it's {sample}\n(printf %s/ {sample});# it's\necho {sample}", "NAME/NAME\n"),
            (
                r"sample=1; printf %s/ ${sample} \{sample} {a,b} '{print}'",
                "1/{sample}/a/b/{print}/",
            ),
            (
                "cat <<E\nit's\t{sample} \"{sample}\"\nE\necho {sample}",
                "it's\tNAME \"NAME\"\nNAME\n",
            ),
            ("cat <<-E\n\t# {sample} $(printf %s/ {sample})\n\tE", "# NAME NAME/\n"),
            ("cat <<'E' - <(echo {sample})\nit's \"\nE\necho {sample}", "it's \"\nNAME\nNAME\n"),
            (r"printf %s/ $'it\'s\t{sample}\t' {sample}", "it's\tNAME\t/NAME/"),
            (r#"echo "$(case a in a) printf %s/ {sample};; esac) {sample}""#, "NAME/ NAME\n"),
            ("echo \"`printf %s/ {sample} '{sample}'` {sample}\"", "NAME/NAME/ NAME\n"),
            ("echo $((1 << $(printf '%.0s1' {sample}))) {sample}", "2 NAME\n"),
            ("a=({sample}); b={sample}; [[ $b == {sample} ]] && cat <<<{sample}", "NAME\n"),
            ("echo {sample}>&1", "NAME\n"),
        ] {
            let mut bash = std::process::Command::new("bash");
            let output = bash.args(["-c", &fill(script).unwrap()]).env("SAMPLE", NAME).output();
            assert_eq!(
                output.unwrap().stdout,
                printed.replace("NAME", NAME).as_bytes(),
                "{script}"
            );
        }
    }

    #[test]
    fn a_place_where_no_variable_is_known_to_be_text_is_refused() {
        for script in [
            "python3 - <<'E'\nprint('{sample}')\nE",
            "cat <<\\E\n{sample}\nE",
            "cat <<E\n{sample}",
            "cat <<{sample}\n{sample}",
            "echo $(({sample} + 1))",
            r#"echo "${x:-'{sample}'}""#,
            r"echo `echo \`echo {sample}\``",
            "echo '{sample}",
        ] {
            let error = fill(script).expect_err(script).to_string();
            assert!(error.contains("the variable SAMPLE"), "{error}");
        }
    }
}
