//! Commands under logstep and under plain bash, with and without a program that is killed.

use std::{
    os::unix::fs::PermissionsExt,
    process::{Command, Output},
};

use fastrand::Rng;

use super::*;

const INPUT: &[u8] = b"a 1\nb 2\nc 3\nd 4\n";

/// `./tool N` prints a line, and is then killed if there is a file `kill-N`.
const TOOL: &str = "#!/bin/sh\necho tool $1\n[ ! -e kill-$1 ] || { : >killed; kill -9 $$; }\n";

/// A command in a folder that has the tool.
struct Trial(Fixture);

impl Trial {
    fn new(script: &str) -> Self {
        let fixture = Fixture::one_task(INPUT, Some(script));
        // A file that this process wrote could be busy, while another test's child holds it open.
        let mut install = Command::new("sh");
        install.args(["-c", r#"printf %s "$0" >tool"#, TOOL]).current_dir(&fixture.dir);
        assert!(install.status().unwrap().success());
        fs::set_permissions(fixture.dir.path().join("tool"), PermissionsExt::from_mode(0o755))
            .unwrap();
        Self(fixture)
    }

    fn doom(&self, tool: usize) {
        fs::write(self.0.dir.path().join(format!("kill-{tool}")), "").unwrap();
    }

    fn under_logstep(&self) -> Result<String> {
        let lines =
            self.0.map(0)?.into_iter().map(|(key, value)| [key, value, "\n".into()].concat());
        Ok(String::from_utf8(lines.flatten().collect())?)
    }

    fn under_bash(&self) -> Output {
        let script = self.0.job.options.map.as_deref().unwrap();
        let mut bash = Command::new("sh");
        bash.args(["-c", r#"cat 0 | bash -c "$0""#, script]).current_dir(&self.0.dir);
        bash.output().unwrap()
    }

    fn assert_as_in_bash(&self) {
        let (bash, script) = (self.under_bash(), self.0.job.options.map.as_deref().unwrap());
        let expected = bash.status.success().then(|| String::from_utf8(bash.stdout).unwrap());
        let found = self.under_logstep();
        assert!(found.as_ref().ok() == expected.as_ref(), "{script}\n{found:?}\n{expected:?}");
    }

    /// Says whether the doomed tool ran at all.
    fn assert_fails_if_killed(&self) -> bool {
        let (found, script) = (self.under_logstep(), self.0.job.options.map.as_deref().unwrap());
        let was_killed = self.0.dir.path().join("killed").exists();
        assert_eq!(found.is_err(), was_killed, "{script}\n{found:?}");
        was_killed
    }
}

/// In a form, `L` stands for a list, `C` for one command, and `N` for a new number.
const FORMS: [&str; 49] = [
    "{ L; }",
    "( L )",
    "{ C && { L; }; }",
    "{ C || echo \"or $?\"; }",
    "{ C && C || echo or; }",
    "{ ! C || echo \"not $?\"; }",
    "if L; then L; else echo \"else $?\"; fi",
    "if false; then :; elif true; then L; fi",
    "for i in 1 2; do L; done",
    "for ((j = 0; j < 1 << 0; j++))\ndo L\ndone",
    "until L; do break; done",
    "case $(echo x) in y | z) ;; (x) L;; esac",
    "{ fN() { L; }; fN; }",
    "{ function gN\n( L )\nv=gN; $v; }",
    "{ { L; } | cat; }",
    "{ C | tr t T | sort; }",
    "{ echo in | { cat; L; }; }",
    "{ C | while read -r x; do echo \"<$x>\"; done; }",
    "{ { { L; } 2>/dev/null; echo e >&2; } 2>/dev/null |& # it's a comment\n cat; }",
    "{ { L; yes; } | head -n 1000 | uniq; }",
    "echo \"$( L )\"",
    "{ v=$( L ); echo \"$v\"; }",
    "{ v=$( L ) || echo \"v $?\"; }",
    "{ w=(x \"$( L )\" # y\n); echo \"${w[1]}\"; }",
    "echo \"${absent:-$( L )}\" '$(|)&' $'\\'|'",
    "[[ x$( L ) =~ (x|y) && a < b ]]",
    "echo $(( $({ L; } | wc -l) | 0 ))",
    "cat <( L )",
    "{ { echo out >(:) >/dev/null; echo in > >(cat; L); } | cat; }",
    "{ cat <<EN | sort\n$( L ) | &\nEN\n}",
    "{ { L; } </dev/null & wait; }",
    "{ { cat; L; } <0 >outN & wait $!; cat outN; }",
    "{ cat <0 | { cat; L; } & wait; }",
    "{ { L; } >fileN && cat fileN; rm -f fileN; }",
    "( set -e; L )",
    "( trap 'echo bye $?' EXIT; L )",
    "( trap 'echo oops >&2' ERR; L )",
    "( trap finish EXIT; finish() { L; } )",
    "( set -u; IFS=:; L )",
    "( exec 2>/dev/null; L; exit )",
    "{ time -p C; } 2>/dev/null",
    "{ hN() { L; }; export -f hN; bash -c hN; }",
    "{ kN() { L; echo done; }; kN && echo \"and $?\"; }",
    "{ IFS= read -rd '' eN <<'EN' || :\nL\nEN\neval \"$eN\"; }",
    "{ cat >sN <<'EN'\nL\n#\nEN\n. ./sN; }",
    "{ cat >sN <<'EN'\nmN() { L; }\nEN\nsource sN && mN; }",
    "{ tN() { L; }; if tN; then echo yes; else echo \"no $?\"; fi; }",
    "for i in 1 2; do L; eval break; done",
    "{ IFS= read -rd '' uN <<'EN' || :\n{ C; } | cat\nEN\nr=eval; command $r \"$uN\"; }",
];

const LEAVES: [&str; 9] = [
    "echo \"status $?\"",
    "{ : last; echo \"$_\"; }",
    "{ env true last && echo \"$_\" | cat; }",
    "{ env false || echo \"$? $_\"; }",
    "{ read -r line || :; echo \"read $line\"; }",
    "{ echo a | grep -q b || echo \"none $?\"; }",
    "echo `echo a | tr a b`",
    "{ cat <<-'E'\n\t$(a | b) `\n\tE\n}",
    "{ tr a-z A-Z <&0 & wait $!; }",
];

/// Makes commands in which nothing fails that they do not deal with.
struct Generator {
    rng: Rng,
    numbers: usize,
    /// The calls of the tool so far.
    tools: usize,
}

impl Generator {
    fn list(&mut self, depth: u32) -> String {
        let first = self.rng.bool().then(|| self.command(depth) + "; ");
        first.unwrap_or_default() + &self.command(depth)
    }

    fn command(&mut self, depth: u32) -> String {
        if depth == 0 || self.rng.u8(..5) == 0 {
            if self.rng.u8(..3) == 0 {
                return self.rng.choice(LEAVES).unwrap().to_owned();
            }
            self.tools += 1;
            return format!("./tool {}", self.tools - 1);
        }
        self.numbers += 1;
        let (form, number) = (self.rng.choice(FORMS).unwrap(), self.numbers.to_string());
        let words = form.split_inclusive(|c: char| !c.is_alphanumeric() && c != '-');
        let made: String = words
            .map(|piece| {
                let word = piece.trim_end_matches(|c: char| !c.is_alphanumeric());
                let made = match word {
                    "L" => self.list(depth - 1),
                    "C" => self.command(depth - 1),
                    _ => {
                        word.strip_suffix('N').map_or(word.to_owned(), |it| it.to_owned() + &number)
                    }
                };
                made + &piece[word.len()..]
            })
            .collect();
        // Bash 5.2 takes a sum that holds a `case` for a command, which it then cannot find.
        match form.contains("$((") {
            true => made.replace("case $(echo x) in y | z) ;; (x)", "{").replace(";; esac", "; }"),
            false => made,
        }
    }
}

#[test]
fn generated_commands_give_bashs_answer_and_fail_if_a_program_is_killed() {
    let seeds = std::env::var("LOGSTEP_COMMANDS").map_or(200, |it| it.parse().unwrap());
    let mut kills = 0;
    for seed in 0..seeds {
        let mut generator = Generator { rng: Rng::with_seed(seed), numbers: 0, tools: 0 };
        let trial = Trial::new(&(generator.list(3) + "; echo end"));
        // Bash 5.2 garbles a here-document within `$(...)`, and a stage may then fail unnoticed by it.
        if String::from_utf8_lossy(&trial.under_bash().stderr).contains("syntax error") {
            continue;
        }
        trial.assert_as_in_bash();
        let Some(tool) = generator.rng.choice(0..generator.tools) else { continue };
        trial.doom(tool);
        kills += u64::from(trial.assert_fails_if_killed());
    }
    assert!(kills > seeds / 2, "{kills}");
}

/// Ways to leave the status of a pipeline `P` alone. An error of any stage must fail the attempt.
const CARELESS: [&str; 20] = [
    "P",
    "P && echo and",
    "true && P && echo and",
    "P & wait",
    "P >/dev/null && echo and & wait",
    "echo \"$(P)\"",
    "v=$(P) && echo \"$v\"",
    "[ -n \"$(P)\" ] && echo some",
    "if [ -z \"$(P)\" ]; then echo none; fi",
    "cat <(P)",
    "(P) && echo and",
    "for k in 1 2; do P; done && echo and",
    "p() { P; }; p && echo and",
    "p() { P; echo on; }; p || echo or",
    "p() { P; }; q() { p; echo on; }; q || echo or",
    "eval 'P && echo and'",
    "echo 'P && echo and' >lib; . ./lib",
    "echo 'p() { P; }' >lib; source lib; p && echo and",
    "(IFS=,; P; echo ERR001)",
    "(trap : ERR; P; ((n++)); echo on)",
];

/// Ways to deal with it. Only an error of an early stage may fail the attempt.
const CAREFUL: [&str; 12] = [
    "P || echo or",
    "P && echo and || echo or",
    "! P",
    "if P; then echo yes; else ((n++)); fi",
    "if P && true; then echo yes; fi",
    "while P; do break; done",
    "v=$(P) || echo \"or $v\"",
    "{ echo in; (P); } || echo or",
    "p() { P; }; q() { p; }; q || echo or",
    "eval 'P || echo or'",
    "echo 'P || echo or' >lib; . ./lib",
    "echo 'p() { P; }' >lib; source lib; if p; then echo yes; fi",
];

/// Each with whether an early stage fails, and whether the last does. `./tool` shows that it has run.
const PIPELINES: [(&str, bool, bool); 4] = [
    ("./tool 0 | tee ran | sort", false, false),
    ("./tool 0 | tee ran absent/file 2>&- | sort", true, false),
    ("./tool 0 | sort | tee ran absent/file 2>&-", false, true),
    ("./tool 0 | { tee ran; exit 3; }", false, true),
];

#[test]
fn generated_idioms_fail_if_a_stage_does_unheeded_and_give_bashs_answer_otherwise() {
    try_idioms(&CARELESS, &CAREFUL, 512);
}

#[test]
fn so_do_those_with_lastpipe_or_with_text_that_is_made_as_they_run() {
    let careless = [
        "(shopt -s lastpipe; s() { P; }; : | s && echo and; :)",
        "(shopt -s lastpipe; s() { P && echo and; :; }; s) | cat",
        "t='echo | false || :; P && echo and'; eval \"$t\"",
    ];
    let careful = [
        "t='echo | cat; P || echo or'; eval \"$t\"",
        "eval \"$(echo 'p() { P; }')\"; p || echo or",
    ];
    try_idioms(&careless, &careful, 160);
}

#[test]
fn a_last_stage_without_a_process_is_judged_whichever_text_has_set_lastpipe() {
    let start = "echo shopt -s last''pipe >lib; . ./lib; f() { return 3; }";
    for script in [
        "cat | f && echo",
        "g() { cat | f; echo; }; g",
        "(cat | { read; false; }; echo)",
        "cat | [[ a = b ]] && echo",
        "cat | while read x; do ((0)); done && echo",
        "cat | { cat | read x; f; } </dev/null && echo",
        "exec <&-; echo | f && echo",
        "grep -q z 0; cat | false && echo",
        "source <(echo 'cat | f && echo')",
        "g() { cat | f && echo; :; }; export -f f g; bash -O last''pipe -c g",
        "(cat | { exit 3; }) && echo",
    ] {
        let found = Trial::new(&format!("{start}; {script}; echo end")).under_logstep();
        assert!(format!("{found:?}").contains("of a pipeline"), "{script}\n{found:?}");
    }
    for script in [
        "cat | read x && echo $x",
        "cat | f || echo $?",
        "cat | { env false; cat; } && echo",
        "cat | { grep -q z; } && echo",
        "g() { cat | while read x; do [ z = \"$x\" ] || return 0; done; echo no; }; g",
        "g() { cat | { cat | { false || return 2; }; }; echo no; }; g || echo $?",
        "exec {d}<0; cat | while read x; do false || read y <&$d; echo $x $y; done",
        "(cat | read x; cat 0 | sort; exit 3) || echo $?",
        "false; read x <<<a; f <<<b; source <(echo 'cat | { env false; cat; }')",
    ] {
        Trial::new(&format!("{start}; {script}; echo end")).assert_as_in_bash();
    }
}

fn try_idioms(careless: &[&str], careful: &[&str], seeds: u64) {
    let idioms = careless.iter().map(|it| (it, false)).chain(careful.iter().map(|it| (it, true)));
    let cases = Vec::from_iter(idioms.flat_map(|idiom| PIPELINES.map(|it| (idiom, it))));
    let seeds = std::env::var("LOGSTEP_COMMANDS").map_or(seeds, |it| it.parse().unwrap());
    let mut failures = 0;
    for (seed, &((idiom, is_careful), (pipeline, early, last))) in
        (0..seeds).zip(cases.iter().cycle())
    {
        let mut generator = Generator { rng: Rng::with_seed(seed), numbers: 0, tools: 0 };
        let around = if seed < cases.len() as u64 { "./tool 0".into() } else { generator.list(2) };
        let idiom = format!("{{ {}; echo after; }}", idiom.replace('P', pipeline));
        let script = around.replace("./tool 0", &idiom) + "; echo end";
        let trial = Trial::new(&script);
        if String::from_utf8_lossy(&trial.under_bash().stderr).contains("syntax error") {
            continue;
        }
        if (early || last && !is_careful) && trial.0.dir.path().join("ran").exists() {
            assert!(trial.under_logstep().is_err(), "{script}");
            failures += 1;
        } else {
            trial.assert_as_in_bash();
        }
    }
    assert!(failures > seeds / 4, "{failures}");
}

#[test]
fn a_program_that_is_killed_to_the_left_of_an_and_fails_the_attempt() {
    for script in [
        "./tool 0 >t && cat t; rm -f t",
        "sort | ./tool 0 >t && cat t; rm -f t",
        "work() { sort | ./tool 0; echo finished >&2; }; work && echo ok >&2",
        "work() { ./tool 0; echo finished; }; work || echo failed",
        "trap 'echo oops >&2' ERR; sort | ./tool 0; echo finished >&2",
        "echo $(set -e; ./tool 0; echo)",
        "echo $(exec ./tool 0)",
        "./tool 0 && echo & wait",
        "set -e; trap 'exit 0' EXIT; ./tool 0",
        "leave() { exit 0; }; trap leave ERR; ./tool 0; echo",
        "n=0; trap \"./tool $n\" EXIT",
        "echo a | { ./tool 0; grep -q a; } && echo; echo",
        "eval './tool 0 && echo; echo' || echo",
        "e=eval; $e './tool 0 | cat'",
        "s=.; echo './tool 0 <&0 & wait' >lib; $s lib",
        "echo 'f() { ./tool 0; echo; }' >lib; source lib; f && echo",
        "e=eval; command $e './tool 0 | cat'",
        "e=eval; builtin $e './tool 0; exit 0'",
        "c=command; $c eval './tool 0; exec echo'",
        "set -o posix; unset -f eval; e=eval; $e './tool 0 & wait'",
        "v='$(./tool 0)'; echo \"${v@P}\"",
        "declare -a v='($(./tool 0))'; echo ${v[1]}",
        "v='w[$(./tool 0 | wc -l)]'; echo $((v))",
        "t=trap; $t './tool 0 | cat' EXIT",
        "mapfile -c 1 -C './tool 0 | cat #' <0",
        "e=eval; command $e 'command_not_found_handle() { ./tool 0 | cat; }'; absent",
        "e=eval; command $e 'cat <(./tool 0)' || echo",
    ] {
        let trial = Trial::new(script);
        trial.assert_as_in_bash();
        trial.doom(0);
        assert!(trial.assert_fails_if_killed());
    }
}

#[test]
fn odd_commands_give_bashs_answer() {
    for script in [
        "tr a-z A-Z <&0 & wait $!",
        "tr a-z A-Z </dev/stdin & wait $!",
        "tr a-z A-Z & wait; echo then; cat",
        "cat | tr a-z A-Z & wait; echo then; cat",
        "cat <&0 | tr a-z A-Z & wait; echo then; cat",
        "cat <&0 && cat & wait; echo then; cat",
        "{ cat & wait; } <0; (cat & wait) <0; (cat & wait)",
        "cat | { tr a-z A-Z <&0 & wait; } | cat",
        "cat <<E >f &\nin $((1 + 1))\nE\nwait; cat f",
        "false; echo $? >f & wait; cat f",
        "while read -r line; do : \"${line%% *}\"; echo \"$_\"; done",
        "mkdir -p d && cd \"$_\" && basename $PWD",
        "trap 'echo failed $?' ERR; f() { env false; }; f; env false && :; (env false); echo",
        "set -e; env false && echo no; f() { env false; echo on; }; f || :; echo end",
        "set -e; env false; echo no",
        "set -e; f() { env false && :; }; f; echo no",
        "has() { echo $1 | grep -q a; }; not() { has $1; }; has b || echo no; ! not b && echo not",
        "f() { v=$(echo a | grep b); }; f || echo none",
        "sh -c 'exit 255'; echo $?",
        "echo \"$(<0)\" $() `cut -d'\t' -f1 0`",
        "declare -A n; while read -r k v; do n[$k x]=$v; done; echo ${#n[@]} \"${n[b x]}\"",
        "shopt -s extglob\necho @(0|x) | cat",
        "{ echo é >&2; } 2>&1 >/dev/null | cat; exec {fd}<0; echo $fd; cat <&$fd",
        "case a in a) echo 1;& b) echo 2;;& *) echo 3; esac",
        "v=$(tr a b <<E\na $(echo c)\nE\n); echo $v; cat <(cat <<E\nd\nE\n)",
        "true | true\necho $LINENO",
        "# nothing",
        "f() { cat | while read a; do echo $a; done }; f; if echo | { cat; } then echo | { cat; } fi",
        "cat | time -f %e cat 2>/dev/null && echo",
        r#"ulimit -n 64; f() { echo $?; }; t=f; false; eval "$t"; true | true; eval "echo $t \${PIPESTATUS[*]}""#,
        r#"t='echo $?'; false; eval "$t"; t=; false; eval $t; echo $?; t='echo $_'; : x; eval "$t""#,
        r#"f() { t='local v=$1; return'; false; eval "$t"; }; f a; echo $? $v "`eval echo $0 a`""#,
        r#"set -e; t='false; exec 3>f'; eval "$t" || :; echo a >&3; eval set -- $t; cat f"#,
        "shopt -s lastpipe; echo a | read v && echo $v; echo | { grep -q x; } && echo; echo ${PIPESTATUS[@]}",
        "echo cat >e; . ./e <0",
        "(cd . && sh -c 'echo $$ >id') & wait; [ $! = $(<id) ] && echo in its place; true",
        "<absent || echo no; v=1 <absent; if {fd}<absent; then :; fi; echo \"a$(2>&- <absent)\"",
        r"env echo a\",
        "env echo a\\\n",
        r"eval 'env echo a\'; eval 'echo b\'; eval $'echo c\\\n'; eval $'env echo d\\\n'; eval echo e\",
        r"printf 'env echo a\\' >e; . ./e; printf 'env echo b\\\n' >e; . ./e",
        "for i in 1 2; do for j in a b; do echo $i$j; eval continue 2; done; done; echo break >e
         while :; do . ./e; done; until eval 'eval break'; do :; done; echo end",
        "echo 'f() { caller | cut -d\" \" -f2; }; f; echo $BASH_ARGV; eval echo \\$BASH_SOURCE' >e; . ./e",
        "echo 'env false; sh -c \"exit 2\" | cat; echo on' >e; chmod +x e; ./e",
        "env | grep -c '^LD_PRELOAD\\|_ls_' || echo ${LD_PRELOAD-none}",
        "{ set -e; yes; } | head -n 1; head -n 1 <(yes); env false & wait; e=eval; command $e cat",
        "while read -r l; do echo $l | grep -q b && echo $l; done; echo",
        "has() { echo $1 | grep a >/dev/null; }; has b && echo b; has a && cat | cmp -s - tool && :; :",
        "cut -c1 | grep z && echo found; n=$(echo a | grep -c z) && echo found; echo $n",
        "echo 'unused() { jobs; }; other() { echo $PIPE''STATUS; }; used() { cat; }' >e; . ./e; used",
        r"printf 'echo é # \351\n' >e; . ./e",
        "while read -r a b; do eval echo $a 2>/dev/null $b; done",
        "false; eval 'echo $?'; : x; eval 'echo $_'; i=0; eval echo $((i++)) `echo $i`; echo $i",
        "f() { eval 'local v=$1; shift; return 3'; }; f a || echo $? $v; K=1 eval 'echo; echo $K'",
        "set -eu; eval 'false; echo on' || :; eval; eval 'env false && :' || echo $?; eval false; echo",
        "echo 'declare K=$1; echo ${BASH_SOURCE[0]}; return 2; echo' >e; . ./e a b; echo $? $K $#",
        "echo 'echo $? $BASH_SOURCE' >e; false; . ./e",
        "mkdir d; echo 'echo $BASH_SOURCE; cat' >d/e; PATH=d:$PATH; source e | cat; . absent; echo $?",
        "set -a; source <(echo K=1; seq -f '# %g' 50000); set +a; printenv K; eval cat <0 >f & wait; cat f",
        "module() { eval \"$(echo export K=$2)\" && set -$lmod_flags; }; module load x; printenv K",
    ] {
        Trial::new(script).assert_as_in_bash();
    }
}

#[test]
fn a_background_job_that_has_let_go_of_the_output_is_awaited() {
    let late = "sh -c 'while kill -0 $0; do sleep 0.1; done; sleep 0.2; : >done' $$";
    for script in [
        format!("{late} >/dev/null 2>&1 & cat; sleep 0 & wait $!"),
        format!("{late} 2>&1 | cat &>/dev/null & cat"),
    ] {
        let fixture = Fixture::one_task(b"y\n", Some(&script));
        assert_eq!(fixture.map(0).unwrap(), pairs(&[("y", "")]));
        assert!(fs::exists(fixture.dir.path().join("done")).unwrap());
    }
}

#[test]
fn no_construct_is_refused() {
    for script in [
        "source /dev/stdin <<<'echo a'",
        "mkdir -p d; echo cat >d/e; PATH=d:$PATH source e",
        "sleep 600 & kill -9 $!; echo y",
        "trap 'kill $p' EXIT; sleep 600 & p=$!",
        "sleep 600 & jobs -p | xargs kill -9; echo y",
        "true | false || echo ${PIPESTATUS[1]}",
        "cat | { tr a-z A-Z & wait; } | cat",
        "tee >(wc) >f & wait",
        r"echo `echo \`echo a | cat\` | cat`",
        "for i in 1 2; do echo $(break; echo x); done",
        "shopt -s expand_aliases; alias work=cat\nwork",
        "trap \"echo a | cat\" EXIT",
        "trap : DEBUG; cat",
        "shopt -s lastpipe; echo a | read -r v; echo $v",
        "echo $((echo a) | cat)",
        "coproc cat",
        "cat |",
        "echo 'coproc cat' >e; . ./e; echo",
        "eval 'f() { jobs; }'; f || echo",
        r"printf '\0logstep rewrite: %s eval\0' $$ >&2; cat",
        "eval $'echo $PIPE\\x53TATUS'",
        "for i in 1; do echo $(eval break; echo x); done",
        "sleep 600 & eval 'kill $!'",
        "e=eval; set -- a; $e 'echo $1'",
    ] {
        Trial::new(script).assert_as_in_bash();
    }
}
