//! What the C library and the common interpreters take from the environment, though no text names it.
//!
//! Logins differ in these, and most commands do not care. So no host is refused for them: all commands of
//! a launch get the planner's, and only launches are compared.

use std::{env, ffi::OsString};

use serde::{Deserialize, Serialize};

const VARIABLES: [&str; 6] =
    ["TZ", "POSIXLY_CORRECT", "PYTHONHASHSEED", "PYTHONIOENCODING", "PYTHONUTF8", "PERL_UNICODE"];
const CATEGORIES: [&str; 6] =
    ["LC_CTYPE", "LC_COLLATE", "LC_NUMERIC", "LC_TIME", "LC_MONETARY", "LC_MESSAGES"];

/// The variables that hold them, each with the planner's value, if it had one.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Conventions(pub Vec<(String, Option<OsString>)>);

impl Conventions {
    pub fn of_this_host() -> Self {
        let names = VARIABLES.into_iter().chain(CATEGORIES).chain(["LC_ALL", "LANG"]);
        Self(names.map(|name| (name.to_owned(), env::var_os(name))).collect())
    }
}

/// The name of each, with its value here. None is a secret.
pub fn all() -> impl Iterator<Item = (String, String)> {
    let variables = VARIABLES.into_iter().map(|name| {
        (format!("the variable ${name}"), value_of(name).unwrap_or("not set".to_owned()))
    });
    variables.chain([("the locale ($LANG and $LC_*)".to_owned(), locale())])
}

/// The same text for all spellings of one locale.
fn locale() -> String {
    let of = |category| {
        let mut given = ["LC_ALL", category, "LANG"].into_iter().flat_map(value_of);
        let name = given.find(|it| !it.is_empty()).filter(|it| it != "POSIX");
        let name = name.as_deref().unwrap_or("C");
        match name.split_once('.') {
            Some((place, code)) => format!("{place}.{}", code.to_lowercase().replace('-', "")),
            None => name.to_owned(),
        }
    };
    let first = of(CATEGORIES[0]);
    if CATEGORIES.into_iter().all(|it| of(it) == first) {
        return first;
    }
    CATEGORIES.map(|it| format!("{it}={}", of(it))).join(" ")
}

fn value_of(variable: &str) -> Option<String> {
    env::var_os(variable).map(|it| it.to_string_lossy().into_owned())
}
