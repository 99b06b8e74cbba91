"""The promises. Each reads a record, and yields a sentence for every way in which it is broken."""

import math
import re
from pathlib import Path

import excuses
from record import select

PROGRAM_MIB = 48
AT_ONCE_SECONDS = 10
DROPS_UNNAMED = 3
# A mapper logs its start some time after it was dealt its task.
START_LAG_SECONDS = 1
# Besides the report, a rerun needs the listings, the tables of mounts, and the earlier rounds.
KEPT_FILES = re.compile(
    r"heartbeat|waiting|warnings|secret|report\.(html|json)|provenance\.json|logstep_mqc\.json"
    r"|(log|plans|receipts|used)/.+|listings/.+\.listing(-spare)?|(listings|out)/\.logstep/\d+"
    r"|logs/\w+\.jsonl|reruns/(\w+/\d+/)+(host-\d+|envoy-\d|claimed|verdict.*)"
    r"|mounts/(table-\w+|host-\d+-of-\d+|heard-\w+-\w+)|reruns/overwrite-\w+/\w+"
    r"|reruns/again-\w+/(host-\d+|new-run|resumed)|reruns/(\w+/)*(progress|placed)"
)
REPORT_FIELDS = """wall_seconds shared_load_seconds shuffle_seconds total_tasks tasks_run phases
    epochs storage_read_bytes storage_written_bytes spilled_bytes max_peers
    peak_node_memory_bytes""".split()


def first_time(events, kind):
    return min((event["t"] for event in select(events, kind)), default=math.inf)


def saves(events):
    """(time, phases, tasks) for every claim, on stderr or by `status`, that work is saved."""
    for event in events:
        if found := re.search(r"saved phase (\d+): (\d+) of", event.get("text", "")):
            yield event["t"], int(found[1]), int(found[2])
        elif event["kind"] == "status":
            yield event["t"], event["reply"]["saved_phases"], event["reply"]["saved_tasks"]


def lost_to_damage(events, until):
    """How many saved tasks damage may have cost by then: a phase's for each file that it struck."""
    damages = [it for it in select(events, "damage") if it["t"] < until]
    files = sum(not damage["path"].endswith(".part") for damage in damages)
    sizes, phase, fewest = [], 0, 0
    for _, phases, tasks in sorted(saves(events), key=lambda claim: (claim[1], claim[0])):
        if phases > phase:
            sizes.append(tasks - fewest)
            phase, fewest = phases, tasks
        fewest = min(fewest, tasks)
    return sum(sorted(sizes, reverse=True)[:files])


def right_answer(events):
    """Whenever the output is seen, it is whole and equals the reference. In the end it is seen."""
    answer = select(events, "job")[0]["answer"]
    looks = select(events, "output")
    if not looks:
        yield "there never was an output"
    for wrong in {look["digest"] for look in looks} - {answer}:
        yield f"the output was {wrong}, not {answer}"
    if any(look["files"] != looks[0]["files"] for look in looks):
        yield "the output's files changed"


def verifies(events):
    """`verify` accepts the output. That covers the evidence, and the whole list of checksums."""
    for verdict in select(events, "verify"):
        if verdict["status"]:
            yield f"verify ended with {verdict['status']}, saying {verdict['said']}"


def old_output_stays_whole(events):
    """Under `--overwrite` the old output is whole while it is there, and never comes back."""
    answers = select(events, "job")[0].get("earlier_answers", [])
    for look in select(events, "old output"):
        if look["digest"] not in answers:
            yield f"the old output was {look['digest']}, which no earlier job should give"
            return
        if look["t"] > first_time(events, "output"):
            yield "the old output came back"
            return


def has_cause(events, past, end):
    """Whether a command that failed has named something that happened, and that may stop it."""
    if select(past, "full") and "No space left" in excuses.last_words(events, end)[1]:
        return True
    return excuses.could_not_agree(events, end) or excuses.was_last_or_outside(events, end)


def honest_exits(events):
    """0 means output, 75 follows a request, and only a fault that must stop a host stops it."""
    idle = [event["t"] for event in select(events, "idle")]
    for end in select(events, "exit"):
        number, status = end["command"], end["status"]
        began = select(events, "command", command=number)[0]["t"]
        since = max((when for when in idle if when < began), default=-math.inf)
        past = [event for event in events if since < event["t"] < end["t"]]
        signals = select(past, "signal")
        sent = {signal["name"] for signal in signals if number in signal["commands"]}
        said = [line["text"] for line in select(events, "stderr", command=number)]
        if status == 0:
            excused = end["output"]
        elif status == 75:
            excused = "TERM" in sent or any(signal["name"] == "INT" for signal in signals)
        elif status == -9:
            excused = "KILL" in sent
        elif status < 0:
            asked = {-15: "TERM", -2: "INT"}.get(status) in sent
            excused = asked and excuses.had_nothing_to_save(events, end)
        else:
            excused = has_cause(events, past, end)
        if not excused:
            yield f"command {number} ended with {status}, saying {said[-2:]}"


def saved_stays_saved(events):
    """`status` never shows less than has been announced, even after a power cut."""
    claims = list(saves(events))
    for poll in select(events, "status"):
        reply, damaged = poll["reply"], lost_to_damage(events, poll["t"])
        for when, phases, tasks in claims:
            lost_tasks = reply["saved_tasks"] + damaged < tasks
            if when < poll["asked"] and (reply["saved_phases"] < phases or lost_tasks):
                yield f"{tasks} tasks were saved in phase {phases}, but then status gave {reply}"
                return


def saved_tasks_rest(events):
    """When N tasks are called saved, N tasks have ended that are never dealt again, bar damage.

    A host that was paused or cut off may start what it had been dealt, until it hears the news.
    """
    if select(events, "job")[0]["workload"] not in ("Stream", "Long", "Small", "Files", "Attempts"):
        return
    before_damage = first_time(events, "damage")
    yield from tasks_rest_until(events, before_damage, spared=0)
    if before_damage < math.inf:
        yield from tasks_rest_until(events, math.inf, spared=lost_to_damage(events, math.inf))


def tasks_rest_until(events, until, spared):
    """No more than `spared` saved tasks start again before `until`."""
    starts = [start for start in select(events, "mapper start") if start["t"] < until]
    starts = [start for start in starts if not excuses.is_trial(events, start)]
    ends, absences = select(events, "mapper end"), select(events, "absence")

    def back_in_touch(command, away):
        """When the fault ended or, if the host was left out meanwhile, when it said so."""
        lines = select(events, "stderr", command=command)
        told = [line["t"] for line in lines if "went on without this host" in line["text"]]
        soon = [when for when in told if away["t"] < when < away["t"] + AT_ONCE_SECONDS]
        return min(soon, default=away["t"])

    def is_in_touch(start):
        return not any(
            away["since"] < start["t"] < back_in_touch(start["command"], away) + START_LAG_SECONDS
            and excuses.was_out_of_touch(events, start["command"], away)
            for away in absences
        )

    informed, idles = list(filter(is_in_touch, starts)), select(events, "idle")
    for when, phases, tasks in saves(events):
        idle = min((event["t"] for event in idles if event["t"] > when), default=math.inf)
        again = {start["task"] for start in starts if start["t"] > idle}
        again |= {start["task"] for start in informed if start["t"] > when + START_LAG_SECONDS}
        resting = {end["task"] for end in ends if end["t"] < when} - again
        if len(resting) + spared < tasks:
            yield f"phase {phases} saved {tasks} tasks, but only {len(resting)} never ran again"
            return


def finished_steps_rest(events):
    """Once a step in Python has returned, no later launch maps for it."""
    for line in select(events, "stderr"):
        if found := re.match(r"step (\d) has returned", line["text"]):
            idle = first_time([event for event in events if event["t"] > line["t"]], "idle")
            starts = select(events, "mapper start")
            if any(s["t"] > idle and s["task"] // 1000 == int(found[1]) for s in starts):
                yield f"step {found[1]} was mapped again"
                return


def finishes(events):
    """Once the faults end, so does every command, and it leaves no process behind."""
    for hang in select(events, "hang"):
        yield f"commands {hang['commands']} were still running after {hang['seconds']} s"
    for leftover in select(events, "leftover"):
        yield f"processes outlived their commands: {leftover['processes']}"


def goes_on_without(events):
    """The others go on without a node or a host that stays silent."""
    for stuck in select(events, "stuck"):
        yield f"no output {stuck['seconds']} s after the loss of command {stuck['lost']}"


def blames_justly(events):
    """No host is excluded unless a fault has struck it during that launch."""
    for line in select(events, "stderr"):
        if not (found := re.search(r"host \S+\.(\d+) is excluded: (.*)", line["text"])):
            continue
        idle = max((it["t"] for it in select(events, "idle") if it["t"] < line["t"]), default=0)
        host = int(found[1]) - 1
        if host not in excuses.hosts_away(events, idle, line["t"]):
            yield f"host {host} was sound, and was excluded: {found[2]}"
            return


def names_the_sick(events):
    """A host that keeps being dropped for one ailment is excluded, and so named."""
    for ailment in select(events, "ailment"):
        cured = first_time([event for event in events if event["t"] > ailment["t"]], "absence")
        lines = [line for line in select(events, "stderr") if ailment["t"] < line["t"] < cured]
        host = ailment["host"]
        own = [it["text"] for it in lines if excuses.host_of(events, it["command"]) == host]
        drops = sum("went on without this host" in text for text in own)
        named = any(f".{host + 1} is excluded" in line["text"] for line in lines)
        if drops > DROPS_UNNAMED and not named:
            yield f"host {host} was dropped {drops} times for {ailment['what']}, and never excluded"


def last_sign_of_life(events):
    """When a launch's last command or process ended, or one was last seen. Never, if one hung."""
    idle = first_time(events, "idle")
    launch = [event for event in events if event["t"] <= idle]
    if len(select(launch, "exit")) < len(select(launch, "command")):
        return math.inf
    signs = ("exit", "lingering", "last process")
    return max(event["t"] for event in launch if event["kind"] in signs)


def finished_is_finished(events):
    """On a finished job the command returns at once and maps nothing, and `status` agrees."""
    for calm in select(events, "calm", finished=True):
        later = [event for event in events if event["t"] > calm["t"]]
        if select(later, "mapper start"):
            yield "a mapper ran on a finished job"
        if (seconds := last_sign_of_life(later) - calm["t"]) > AT_ONCE_SECONDS:
            yield f"a finished job took {seconds:.0f} s to say so"
    states = [poll["reply"]["state"] for poll in select(events, "status")]
    if "complete" not in states or set(states[states.index("complete") :]) != {"complete"}:
        yield f"status did not become and stay complete: it ended as {states[-1:]}"


def within_memory(events):
    """A node's private memory stays under `--memory` plus 48 MiB."""
    limit = select(events, "job")[0]["memory_mib"] + PROGRAM_MIB
    peak = max((sample["mib"] for sample in select(events, "memory")), default=0)
    if peak > limit:
        yield f"a node held {peak:.0f} MiB, over {limit}"


def writes_nowhere_else(events):
    """Only the output and the state folder are written."""
    job = select(events, "job")[0]
    shared, state = Path(job["shared"]), Path(job["state"])
    allowed = [Path(job["output"]), state, shared / "inputs", shared / "lost+found"]
    if select(events, "bad storage"):
        # What /proc calls it once its mount is detached.
        allowed += ["/" / state.relative_to(shared), Path("/out.state")]
    for files in select(events, "files"):
        for path in files["written"]:
            if not any(Path(path).is_relative_to(folder) for folder in allowed):
                yield f"{path} was written"


def tidy(events):
    """In the end the state folder has a report, and no data."""
    for files in select(events, "files"):
        if data := [name for name in files["state"] if not KEPT_FILES.fullmatch(name)]:
            yield f"the state folder still holds {data[:4]}"
        if missing := [field for field in REPORT_FIELDS if field not in files["report"]]:
            yield f"report.json lacks {missing}"


PROMISES = [right_answer, honest_exits, saved_stays_saved, saved_tasks_rest, finishes]
PROMISES += [goes_on_without, finished_is_finished, within_memory, writes_nowhere_else, tidy]
PROMISES += [verifies, old_output_stays_whole, blames_justly, names_the_sick]


# A script's status and state folder are those of one step after another.
OF_PYTHON = [right_answer, honest_exits, finished_steps_rest, finishes, goes_on_without]
OF_PYTHON += [within_memory, verifies, old_output_stays_whole, blames_justly, names_the_sick]
OF_PYTHON += [writes_nowhere_else]


def binding(events):
    return OF_PYTHON if select(events, "job")[0]["workload"].endswith("Python") else PROMISES


def of_this_version(events):
    """Until a job with `--overwrite` has saved something, `status` may describe an earlier one."""
    if not select(events, "job")[0].get("earlier_answers"):
        return events
    saved = [line["t"] for line in select(events, "stderr") if "saved phase" in line["text"]]
    since = min([*saved, first_time(events, "output")])
    return [event for event in events if event["kind"] != "status" or event["asked"] > since]


def judge(events):
    events = of_this_version(events)
    return [(promise.__name__, breach) for promise in binding(events) for breach in promise(events)]
