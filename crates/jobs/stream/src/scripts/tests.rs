use std::fs;

use tempfile::TempDir;

use super::*;

const FILES: [(&str, &str); 10] = [
    ("plain", "cat"),
    ("two words", "cat"),
    ("m.awk", "1"),
    ("outer", "#!/bin/sh\n# sh ./plain\nawk -f m.awk | tee log"),
    ("main.py", "import os, helper\nfrom deep.er import x"),
    ("helper.py", "import main"),
    ("deep/er.py", ""),
    ("log", ""),
    ("table.tsv", ""),
    ("made.sh", ""),
];

fn of(command: &str) -> Scripts {
    Scripts::of("--map", command, &|_| false).unwrap()
}

#[test]
fn files_and_variables_that_may_be_read_are_bystanders() {
    let dir = TempDir::new().unwrap();
    for (name, text) in [
        ("table", ""),
        ("m.sh", "echo $A >&2; echo $B >>$MY_TMP/run.log\ntool ${K:-3} $API_TOKEN <table"),
        ("m.py", "open('table'); table = os.environ.get('K')"),
    ] {
        fs::write(dir.path().join(name), text).unwrap();
    }
    for (command, expected) in [
        ("join - table", "table"),
        ("tool --with=table", "table"),
        ("T=table tool", "table"),
        (r#"awk 'BEGIN { getline <"table"; print ENVIRON["K"] }'"#, "table,$K"),
        ("sh m.sh", "table,$K"),
        ("/usr/bin/python3 m.py", "table,$K"),
        ("while read x; do cat table; for i in 1; do sleep 1; done; done", "table"),
        ("until grep -q go table; do sleep 1; done; echo $K", ""),
        ("echo >>table; printenv K", ""),
        ("[ -s table ] || tool >table; wc table", "table"),
        ("echo table | xargs flock lock cat", "table"),
    ] {
        let found = of(&format!("cd {}; {command}", dir.path().display())).bystanders;
        // Which programs are the system's depends on the machine.
        let found = found.iter().map(|it| &it.setting);
        let found = found.filter(|it| !it.name.starts_with("the program"));
        // Every command has the conventions.
        let found = found.filter(|it| !it.name.ends_with(" for --map"));
        let names = found.flat_map(|it| it.name.split(' ').nth(2)?.rsplit('/').next());
        assert_eq!(Vec::from_iter(names).join(","), expected, "{command}");
    }
}

#[test]
fn a_file_is_a_bystander_however_a_text_names_it() {
    // The file's path, and the text of `bin/m`.
    for (file, text) in [
        ("t.tsv", "#!/bin/sh\nT=${NO_SUCH:-t.tsv}"),
        ("t.tsv", "#!/bin/sh\ncat <<E\nDon't\nE\ncat t.tsv"),
        ("t.tsv", "#!/bin/sh\nsed -n 'r t.tsv'"),
        ("t.tsv", "#!/bin/sh\ntool -ft.tsv"),
        ("t.tsv", "#!/bin/sh\nkind=t; cat ${kind}.tsv"),
        ("2024", "#!/bin/sh\necho $(< 2024)"),
        ("a b", "#!/bin/sh\ncat a\\ b"),
        ("a b", "print('it\\'s', open('a b').read())"),
        ("t:1", "run('tool t:1', shell=True)"),
        ("t.tsv", r#"open(F, "<t.tsv")"#),
        ("t.tsv", "%files = (table => 't.tsv')"),
        ("ref/v1/t", "open(join('ref', 'v1', 't'))"),
        ("ref/t", "open(here + '/../ref/t')"),
        ("own/h.sh", "run(['sh', join('own', 'h.sh')])"),
        ("t.tsv", "#!/bin/sh\nkind=t; tool --table=$kind.tsv"),
        ("t.tsv", "#!/bin/sh\n# Takes a while to run\ncat t.tsv\nfor i in 1; do sleep 1; done"),
        ("t.tsv", "#!/bin/sh\nuntil tool t.tsv; do sleep 1; done"),
        ("t.fa", r#"os.system("grep '>' t.fa")"#),
        ("h.py", "#!/bin/sh\npython - <<E\nimport h\nE"),
        ("bin/h.rb", "require_relative 'h'"),
        ("bin/h.js", "const tool = require('./h')"),
        ("H.pm", "#!/bin/sh\nperl -MH -e 1"),
        ("t.tsv", "#!/bin/sh\nreadlink /proc/self/ns/net; cat t.tsv"),
        ("t.tsv", "top = here + '/../'; proc, self, ns, net = open('t.tsv')"),
        ("run", "#!/bin/sh\n[ -e run ] || make >run; sh run"),
    ] {
        let dir = TempDir::new().unwrap();
        for (name, text) in [(file, ""), ("bin/m", text), ("other", "")] {
            let path = dir.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        let found = of(&format!("cd {}; bin/m", dir.path().display()));
        let has =
            |name| found.settings("").any(|it| it.name.contains(&format!("/{name} of --map")));
        assert!(has(file) && !has("other"), "{text}: {found:?}");
    }
}

#[test]
fn a_named_file_is_found_in_a_folder_that_is_too_large_to_list() {
    let dir = TempDir::new().unwrap();
    (0..100).for_each(|name| fs::write(dir.path().join(name.to_string()), "").unwrap());
    let found = crate::look::entries_among(dir.path(), &["77".to_owned()].into()).unwrap();
    assert_eq!(found, [dir.path().join("77")]);
}

#[test]
fn scripts_are_found_and_files_that_are_only_written_are_not() {
    let dir = TempDir::new().unwrap();
    fs::create_dir(dir.path().join("deep")).unwrap();
    FILES.iter().for_each(|(name, text)| fs::write(dir.path().join(name), text).unwrap());
    let python = "deep/er.py,helper.py,main.py";
    for (command, expected) in [
        ("sh plain log", "plain"),
        ("cat|LC_ALL=C timeout 5 ./plain>>log 2>&1", "plain"),
        ("bash -eu -o pipefail 'two words'", "two words"),
        ("s=plain; echo \"$(. \"${s}\")\" | tee -a log made.sh", "plain"),
        ("sh -ec 'perl -w plain table.tsv'", "plain"),
        ("sed -nf plain; grep --file=table.tsv", "plain,table.tsv"),
        ("if true; then ./outer; fi", "m.awk,outer"),
        ("uv run main.py log", python),
        ("python3.11 -u -m helper", python),
        ("python3 -c 'import sys; import main' log", python),
        ("python3 -u \"$LOGSTEP_SHARED/m.py\" log; python3 - log; cp -t . log", ""),
        ("echo cat >made.sh; sh made.sh", ""),
        ("perl -ne print log; sort -o log; cut -f 1 log; sh \"$LOGSTEP_SHARED/plain\"", ""),
    ] {
        let found = Vec::from_iter(of(&format!("cd {}; {command}", dir.path().display())).paths());
        let names = found.iter().map(|path| path.strip_prefix(dir.path()).unwrap());
        let names: Vec<_> = names.map(|name| name.to_str().unwrap()).collect();
        assert_eq!(names.join(","), expected, "{command}");
    }
}

#[test]
fn an_attempt_fails_if_its_script_is_edited_before_or_meanwhile_even_if_that_is_undone() {
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("m.sh");
    let write = |text| Ok(fs::write(&path, text)?);
    write("cat").unwrap();
    let cx = logstep_api::Context::new(logstep_api::NodeContext::new([], dir.path().into(), 1, 1));
    let scripts = of(&format!("sh {}", path.display()));
    scripts.guard(&cx, || Ok(())).unwrap();
    assert!(
        scripts.guard(&cx, || write("tac -b")).unwrap_err().to_string().contains("m.sh changed")
    );
    assert!(scripts.guard(&cx, || panic!("the edited script ran")).is_err());

    write("cat").unwrap();
    scripts.guard(&cx, || Ok(())).unwrap();
    let touch = || Ok(File::open(&path)?.set_modified(std::time::UNIX_EPOCH)?);
    assert!(scripts.guard(&cx, touch).is_err());
}

#[test]
fn a_script_is_found_however_its_path_is_put_together() {
    // The helper's path, the main script's text, and the command.
    for (helper, main, command) in [
        ("bin/h.sh", r#"bash "$(dirname "$0")/h.sh""#, "bash bin/m"),
        ("bin/h", r#""${0%/*}/h""#, "bash bin/m"),
        ("h.sh", "", "bash $(pwd)/h.sh"),
        ("h.sh", "", "bash ${NO_SUCH:-h.sh}"),
        ("steps/1.sh", "", "for s in steps/*.sh; do bash $s; done"),
        ("step1.sh", "", r#"bash "step$LOGSTEP_TASK.sh""#),
        ("h", "#!/bin/bash -e\nbash h", "bin/m"),
        ("h", r#"awk -f "${NO_SUCH:-h}""#, "bash bin/m"),
        ("h", "cat <<'E'\nDon't run: m <in> h\nE\nsh h", "bash bin/m"),
        ("own/h", "readonly D=own; sh $D/h", "bash bin/m"),
        ("bin/Own/H.pm", "use Own::H;", "perl bin/m"),
        ("01/h", "", "01/h"),
        ("k=3/h", "", "./k=3/h"),
        ("own/h", "", "PATH=$PWD/own:$PATH; h"),
        ("bin/lib/h.py", "from lib import (\n  h,\n)", "python bin/m"),
        ("bin/lib/deep/h.py", "import lib.other", "python bin/m"),
        ("bin/h.py", "import os\r\nimport h\r\n", "python bin/m"),
        ("bin/h.py", "if True: import h as other", "python link"),
        ("bin/h.py", "importlib.import_module(name)", "python bin/m"),
        ("own/h.py", "sys.path.insert(0, 'own')\nimport h", "python bin/m"),
        ("own/h.py", "import h", "PYTHONPATH=own python bin/m"),
        ("h.pl", "subprocess.run(['perl', 'h.pl'])", "python bin/m"),
        ("bin/h.R", r#"source(file.path(here, "h.R"))"#, "Rscript bin/m"),
    ] {
        let dir = TempDir::new().unwrap();
        for (name, text) in [(helper, "#!/bin/sh"), ("bin/m", main), ("other.txt", "")] {
            let path = dir.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        std::os::unix::fs::symlink("bin/m", dir.path().join("link")).unwrap();
        let found = of(&format!("cd {}; {command}", dir.path().display()));
        let mut paths = found.scripts.iter().map(|script| &script.path);
        assert!(paths.any(|path| path.ends_with(helper)), "{main}, {command}: {found:?}");
    }
}

#[test]
#[should_panic(expected = "it is no script")]
fn a_script_is_found_if_its_path_is_joined_from_several_strings() {
    let dir = TempDir::new().unwrap();
    fs::create_dir(dir.path().join("own")).unwrap();
    fs::write(dir.path().join("own/h.sh"), "#!/bin/sh").unwrap();
    fs::write(dir.path().join("m"), "run(['sh', join('own', 'h.sh')])").unwrap();
    let found = of(&format!("cd {}; python m", dir.path().display()));
    assert!(found.paths().any(|path| path.ends_with("own/h.sh")), "it is no script");
}

#[test]
fn variables_count_unless_they_are_bound_to_differ() {
    let text = "# $NOTE\nsed s/^/$K${TEMPLATE:-x}/ >$TMPDIR/$SLURM_JOB_ID.$MY_HOST.$LOGSTEP_TASK.$$.$GPU_ID";
    assert_eq!(Vec::from_iter(mentions::variables(text)), ["K", "TEMPLATE"]);
}

#[test]
fn variables_count_in_arithmetic_and_if_their_names_may_be_those_of_parameters() {
    let text = "head -n $((4 * (READS + 1) - SKIP)); ((LEAST > 0)) && echo NOT (NEITHER)";
    assert_eq!(Vec::from_iter(mentions::variables(text)), ["LEAST", "READS", "SKIP"]);
    let text = "(($(printenv K) == $((LEAST + 1)) + SKIP))";
    assert_eq!(Vec::from_iter(mentions::variables(text)), ["LEAST", "SKIP"]);
    let text = "let x=A; echo ${a[B]} ${s:C:D} ${v:-NO}; [[ E -gt F && NOT && $(printenv NO) -eq 1 ]]; local -i y=G; NOR";
    let capitals = mentions::variables(text).into_iter().filter(|it| *it == it.to_uppercase());
    assert_eq!(String::from_iter(capitals), "ABCDEFG");
    for name in ["HOST_GENOME", "RANK", "TAXON_RANK", "TEMP", "ANNEAL_TEMP", "NODE", "PMID"] {
        assert!(mentions::variables(&format!("${name}")).contains(name), "{name}");
    }
    let text =
        "$HOST $HOSTNAME $LOCAL_RANK $JOB_ID $TEMP_DIR $LOCAL_SCRATCH $NUM_THREADS $PMIX_RANK $TMP";
    assert!(mentions::variables(text).is_empty());
}
