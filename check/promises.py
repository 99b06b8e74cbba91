"""The promises. Each reads a record, and yields a sentence for every way in which it is broken."""

import math
import re
from pathlib import Path

from record import select

PROGRAM_MIB = 48
AT_ONCE_SECONDS = 10
# A mapper logs its start some time after it was dealt its task.
START_LAG_SECONDS = 1
KEPT_FILES = re.compile(
    r"[^/]+|(log|plans)/.+|listings/.+\.listing|(listings|out)/\.logstep"
    r"|logs/\w+\.jsonl|reruns/\w+/\d+/(host-\d+|verdict.*)|reruns/overwrite-\w+/\w+"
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


def has_cause(events, past, end, said):
    """Whether a command that failed has named something that happened, and that may stop it."""
    command = select(events, "command", command=end["command"])[0]
    last_words = "".join(said[-3:])
    if select(past, "full") and any("No space left" in line for line in said):
        return True
    if re.search("most of the hosts have started|only once two hosts", last_words):
        # Hosts could not agree to overwrite: one was out of touch in this step, or most were down.
        lines = select(events, "stderr", command=end["command"])
        began = max([command["t"], *(it["t"] for it in lines if "has returned" in it["text"])])
        if any(it["since"] < end["t"] and began < it["t"] for it in select(events, "absence")):
            return True
        roster = command["line"][command["line"].index("--hosts") + 1].split(",")
        lately = end["t"] - 1
        gone = {it["command"] for it in select(events, "exit") if it["t"] < lately}
        up = [it for it in select(past, "command") if it["command"] not in gone]
        return 2 * len({it["host"] for it in up}) <= len(roster)
    # The last host fails if its mount is wrong. Whether it was the last is not checked.
    shared = select(events, "job")[0]["shared"]
    return select(past, "mount", host=command["host"]) and shared in last_words


def honest_exits(events):
    """0 means output, 75 follows a request, and only a fault that must stop a host stops it."""
    calm = first_time(events, "calm")
    for end in select(events, "exit"):
        number, status = end["command"], end["status"]
        began = select(events, "command", command=number)[0]["t"]
        since = -math.inf if began < calm else calm
        past = [event for event in events if since < event["t"] < end["t"]]
        signals = select(past, "signal")
        sent = {signal["name"] for signal in signals if number in signal["commands"]}
        said = [line["text"] for line in select(events, "stderr", command=number)]
        if status == 0:
            excused = end["output"]
        elif status == 75:
            excused = any(signal["name"] in ("TERM", "INT") for signal in signals)
        elif status < 0:
            excused = {-9: "KILL", -15: "TERM", -2: "INT"}.get(status) in sent
        else:
            excused = has_cause(events, past, end, said)
        if not excused:
            yield f"command {number} ended with {status}, saying {said[-2:]}"


def saved_stays_saved(events):
    """`status` never shows less than has been announced, even after a power cut."""
    damaged = first_time(events, "damage")
    claims = list(saves(events))
    for poll in select(events, "status"):
        for when, phases, tasks in claims:
            reply = poll["reply"]
            lost_tasks = reply["saved_tasks"] < tasks and poll["t"] < damaged
            if when < poll["asked"] and (reply["saved_phases"] < phases or lost_tasks):
                yield f"{tasks} tasks were saved in phase {phases}, but then status gave {reply}"
                return


def is_trial(events, start):
    """Whether an excluded host is repeating the task that it was excluded for."""
    reason = f"this host is excluded .* task {start['task']} "
    lines = select(events, "stderr", command=start["command"])
    return any(line["t"] < start["t"] and re.search(reason, line["text"]) for line in lines)


def saved_tasks_rest(events):
    """When N tasks are called saved, N tasks have ended that are never dealt again, bar damage.

    A host that was paused or cut off may start what it had been dealt, until it hears the news.
    """
    if select(events, "job")[0]["workload"] not in ("Stream", "Long", "Files"):
        return
    damaged = first_time(events, "damage")
    starts = [start for start in select(events, "mapper start") if start["t"] < damaged]
    starts = [start for start in starts if not is_trial(events, start)]
    ends, absences = select(events, "mapper end"), select(events, "absence")

    def back_in_touch(command, away):
        """When the fault ended or, if the host was left out meanwhile, when it said so."""
        lines = select(events, "stderr", command=command)
        told = [line["t"] for line in lines if "went on without this host" in line["text"]]
        soon = [when for when in told if away["t"] < when < away["t"] + AT_ONCE_SECONDS]
        return min(soon, default=away["t"])

    def informed(start, when):
        return start["t"] > when + START_LAG_SECONDS and not any(
            start["command"] in away["commands"]
            and away["since"] < start["t"]
            and start["t"] < back_in_touch(start["command"], away) + START_LAG_SECONDS
            for away in absences
        )

    for when, phases, tasks in saves(events):
        idle = first_time([event for event in events if event["t"] > when], "idle")
        again = {s["task"] for s in starts if s["t"] > idle or informed(s, when)}
        resting = {end["task"] for end in ends if end["t"] < when} - again
        if len(resting) < tasks:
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


def tidy(events):
    """Only the output and the state folder are written. In the end: a report, and no data."""
    shared = Path(select(events, "job")[0]["shared"])
    allowed = [shared / name for name in ("out", "out.state", "inputs", "lost+found")]
    if select(events, "mount"):
        allowed.append(Path("/out.state"))  # What /proc calls it once its mount is detached.
    for files in select(events, "files"):
        for path in files["written"]:
            if not any(Path(path).is_relative_to(folder) for folder in allowed):
                yield f"{path} was written"
        if data := [name for name in files["state"] if not KEPT_FILES.fullmatch(name)]:
            yield f"the state folder still holds {data[:4]}"
        if missing := [field for field in REPORT_FIELDS if field not in files["report"]]:
            yield f"report.json lacks {missing}"


PROMISES = [right_answer, honest_exits, saved_stays_saved, saved_tasks_rest, finishes]
PROMISES += [goes_on_without, finished_is_finished, within_memory, tidy]
PROMISES += [verifies, old_output_stays_whole]


# A script's status and state folder are those of one step after another.
OF_PYTHON = [right_answer, honest_exits, finished_steps_rest, finishes, goes_on_without]
OF_PYTHON += [within_memory, verifies, old_output_stays_whole]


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
