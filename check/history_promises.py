"""What a campaign's history must show. Each promise yields a sentence for every breach."""

from __future__ import annotations

import re
from typing import Any, Callable, Dict, Iterator, List

from launch import STOP_SIGNALS
from project import NOT_COMPARED
from record import select

Event = Dict[str, Any]
Events = List[Event]
# A signal may kill a command that has not yet said anything.
EARLY_DEATHS = {-15: "TERM", -2: "INT", -10: "USR1", -12: "USR2", -24: "XCPU"}


def launches(events: Events) -> Iterator[tuple[Event, Events]]:
    for launch in select(events, "launch"):
        yield launch, [event for event in events if event.get("launch") == launch["launch"]]


def between(events: Events, kind: str, start: float, end: float) -> Events:
    return [event for event in select(events, kind) if start < event["t"] < end]


def right_answer(events: Events) -> Iterator[str]:
    """Status 0 means the output of a serial run from scratch, and in the end there is one.

    If a lane was edited during the launch, the answer may be that of either version.
    """
    for launch, own in launches(events):
        answers = [answer["files"] for answer in select(own, "answer")]
        for end in select(own, "exit", status=0):
            if end["output"] not in answers:
                wrong = {name for name, _ in end["output"].items() ^ answers[-1].items()}
                yield f"launch {launch['launch']} ended with 0, and wrong {sorted(wrong)[:6]}"
                break
    if not select(list(launches(events))[-1][1], "exit", status=0):
        yield "the last launch made no output"


def outputs_stay_whole(events: Events) -> Iterator[str]:
    """Every output verifies after every launch, and a copy's job leaves the original alone."""
    for verdict in select(events, "verify"):
        if verdict["status"]:
            yield f"after launch {verdict['launch']}, verify said {verdict['text']}"
    for original in select(events, "original"):
        if original["changed"]:
            yield f"a copy's job changed {original['changed'][:4]} in {original['root']}"


def comparable(folder: Event) -> dict[str, str]:
    files = folder["files"].items()
    return {name: digest for name, digest in files if name.split("/")[0] not in NOT_COMPARED}


def sightings(own: Events) -> Iterator[tuple[Event | None, Event]]:
    """Each change to a delivered folder in one launch, after what had been there."""
    last = {it["sample"]: it for it in select(own, "folder", when="before")}
    for now in select(own, "folder"):
        was = last.get(now["sample"])
        if not was or (was["inode"], was["files"]) != (now["inode"], now["files"]):
            yield was, now
        last[now["sample"]] = now


def deliveries_are_right(events: Events) -> Iterator[str]:
    """A folder is whole and the serial run's as it appears, and status 0 means that all have.

    So does the failure that a bad sample causes under `--keep-going`, but for that sample's.
    """
    for launch, own in launches(events):
        start = f"launch {launch['launch']}"
        answers = [answer["folders"] for answer in select(own, "answer")]
        for _, now in sightings(own):
            is_right = any(comparable(now) == it.get(now["sample"]) for it in answers)
            if now["inode"] and (now["flaw"] or not is_right):
                yield f"{start} delivered a wrong {now['sample']} {now['flaw']}"
        ends = [end["folders"] for end in select(own, "exit", status=0)]
        if any(names_the_bad_file(own, end) for end in select(own, "exit", status=1)):
            after = select(own, "folder", when="after")
            ends.append({it["sample"]: comparable(it) for it in after})
        for folders in ends:
            wrong = [[name for name in it if folders.get(name) != it[name]] for it in answers]
            if all(wrong):
                yield f"{start} ended without the right folders of {wrong}"
                break


def deliveries_are_final(events: Events) -> Iterator[str]:
    """No folder changes, and only an edit puts one in the way. A dropped sample's is named."""
    for launch, own in launches(events):
        start = f"launch {launch['launch']}"
        answers = [answer["folders"] for answer in select(own, "answer")]
        for was, now in sightings(own):
            if was and was["inode"]:
                yield f"{start} changed or deleted the folder of {now['sample']}"
        for refusal in select(own, "in_the_way"):
            name = refusal["sample"]
            was = select(own, "folder", sample=name)[-1]
            since = select(events, "folder", sample=name, files=was["files"])[0]["launch"]
            edits = between(
                events, "edit", select(events, "launch", launch=since)[0]["t"], refusal["t"]
            )
            is_outdated = any(it.get(name) != comparable(was) for it in answers)
            is_outdated |= any(it["costs"] or it["name"] == "change_sex" for it in edits)
            if not is_outdated:
                yield f"{start} refused the folder of {name}, which was right"
        said = "\n".join(line["text"] for line in select(own, "stderr"))
        for end in select(own, "exit", status=0)[: launch["is_calm"]]:
            for name in end["folders"]:
                if name not in answers[-1] and name not in said:
                    yield f"{start} did not name the folder of {name}, which was dropped"


def names_the_bad_file(own: Events, end: Event) -> bool:
    error = "".join(line["text"] for line in select(own, "stderr", command=end["command"])[-3:])
    return any(it["file"] in error for it in select(own, "fault", name="bad_sample"))


def says_finished(status: Event | None) -> bool:
    """A job killed before its output's rename is not, though it refuses edits as if it were.

    That is one of the README's known issues, so a history that meets it is expected to fail.
    """
    return status is not None and status.get("state") == "complete"


def may_be_refused(events: Events, launch: Event, end: Event) -> bool:
    """Whether an edit that takes `--overwrite` has come since the job last accepted its inputs."""
    settled, delivered, is_finished = 0.0, 0.0, False
    for earlier, own in launches(events):
        if earlier["launch"] < launch["launch"]:
            if select(own, "exit", status=0):
                settled, delivered, is_finished = earlier["t"], earlier["t"], True
            elif earlier["overwrite"] and any("saved phase" in it.get("text", "") for it in own):
                settled = earlier["t"]
            is_finished |= any(says_finished(it["reply"]) for it in select(own, "status"))
    # A delivered folder is as final as an output, for another job too.
    if select(events, "folder", launch=launch["launch"], when="before"):
        lines = select(events, "stderr", launch=launch["launch"], command=end["command"])
        if any("other inputs or settings" in it["text"] for it in lines):
            edits = between(events, "edit", delivered, end["t"])
            if any(it["costs"] or it["name"] in ("change_sex", "toggle_gvcf") for it in edits):
                return True
    settled = max([settled, *(it["t"] for it in between(events, "reuse", 0, launch["t"]))])
    if between(events, "edit", launch["t"], end["t"]):
        return True
    edits = between(events, "edit", settled, launch["t"])
    return not launch["overwrite"] and any(it["takes_overwrite"] or is_finished for it in edits)


def honest_exits(events: Events) -> Iterator[str]:
    """75 follows a request. Only an edit, a missing mount or a named error fails a host."""
    for launch, own in launches(events):
        signals = select(own, "signal")
        for end in select(own, "exit"):
            number, status = end["command"], end["status"]
            sent = {it["name"] for it in signals if it["command"] == number}
            said = [line["text"] for line in select(own, "stderr", command=number)]
            if status == 75:
                is_excused = "TERM" in sent or any(it["name"] in STOP_SIGNALS for it in signals)
            elif status == 1:
                lacks_mount = select(own, "fault", name="lack_a_mount")
                is_excused = bool(said) and bool(lacks_mount or may_be_refused(events, launch, end))
                errors = [f"os error {it['number']})" for it in select(own, "bad storage")]
                is_excused |= any(error in text for error in errors for text in said[-3:])
                is_excused |= names_the_bad_file(own, end)
            elif status == -9:
                is_excused = "KILL" in sent
            else:
                is_excused = status == 0 or (EARLY_DEATHS.get(status) in sent and not said)
            if not is_excused:
                yield f"launch {launch['launch']}, command {number}: status {status}, {said[-3:]}"
                break


def finishes(events: Events) -> Iterator[str]:
    for hang in select(events, "hang"):
        yield f"launch {hang['launch']} hung: commands {hang['commands']}"
    if not select(events, "end"):
        yield "the history was cut short"


def saved_stays_saved(events: Events) -> Iterator[str]:
    """After a launch, `status` shows all the tasks that it announced as saved."""
    for launch, own in launches(events):
        claims = (
            re.search(r"saved phase \d+: (\d+) of", it["text"]) for it in select(own, "stderr")
        )
        most = max((int(claim[1]) for claim in claims if claim), default=0)
        for status in select(own, "status"):
            saved = status["reply"]["saved_tasks"] if status["reply"] else 0
            # An edit's cost may be found only as the launch runs.
            if saved < most and not between(events, "edit", 0, status["t"]):
                yield f"launch {launch['launch']} saved {most} tasks, but status shows {saved}"


def saved_work_rests(events: Events) -> Iterator[str]:
    """No more lanes are aligned again after a launch than it left unsaved, but for edited samples'.

    So a finished job, and one that reuses it, align only what has been edited since.
    """
    for launch, own in launches(events):
        has_saved = any("saved phase" in line["text"] for line in select(own, "stderr"))
        is_finished = bool(select(own, "exit", status=0))
        if not has_saved and not is_finished:
            continue
        status = select(own, "status")[-1]
        reply = status["reply"]
        unsaved = 0 if is_finished else reply["total_tasks"] - reply["saved_tasks"]
        # An edit may be found late, by a launch that has already saved other work.
        ends = [it for it in select(events, "exit", status=0) if it["t"] < status["t"]]
        since = max(
            (select(events, "launch", launch=it["launch"])[0]["t"] for it in ends), default=0
        )
        # Lanes that have yet to be listed are not among the tasks.
        earlier = between(events, "reads", 0, status["t"])
        begun = {lane for reads in earlier for lane in reads["aligned"]}
        again: set[str] = set()
        for reads in between(events, "reads", status["t"], float("inf")):
            edits = between(events, "edit", since, reads["t"])
            edited = {lane for edit in edits for lane in edit["costs"]}
            again |= begun.intersection(reads["aligned"]) - edited
            if len(again) > unsaved:
                yield (
                    f"launch {launch['launch']} left {unsaved} tasks unsaved, but {len(again)}"
                    f" lanes of unedited samples were aligned by launch {reads['launch']}"
                )
                return


PROMISES: list[Callable[[Events], Iterator[str]]] = [right_answer, outputs_stay_whole, honest_exits]
PROMISES += [finishes, saved_stays_saved, saved_work_rests]
PROMISES += [deliveries_are_right, deliveries_are_final]


def judge(events: Events) -> list[tuple[str, str]]:
    return [(promise.__name__, breach) for promise in PROMISES for breach in promise(events)]


def unnoticed_forgeries(events: Events) -> list[str]:
    """Doctors a clean record in one way after another, and returns what the judge lets through."""
    end = select(events, "exit", status=0)[-1]
    last = {"launch": end["launch"], "t": events[-1]["t"] + 1}
    first = min(end["output"])
    early = {"t": 0.1, "launch": 0, "overwrite": False, "is_calm": False}
    claim = {**early, "kind": "stderr", "text": "saved phase 1: 5 of 9 tasks", "command": 0}
    reply = {"state": "stopped", "total_tasks": 9999}
    status = {**early, "kind": "status", "reply": {**reply, "saved_tasks": 4}}
    after = {**last, "kind": "launch", "launch": 999, "overwrite": True, "is_calm": False}
    said = {**after, "kind": "stderr", "command": 0, "text": "the job has changed"}
    reads = {"kind": "reads", "aligned": ["lane-forged"]}
    forgeries: list[tuple[str, str, Events]] = [
        ("right_answer", "other bytes", [{**end, "output": {**end["output"], first: "0"}}]),
        ("right_answer", "a file too many", [{**end, "output": {**end["output"], "x": "0"}}]),
        ("right_answer", "0 with no output", [{**end, "output": {}}]),
        ("outputs_stay_whole", "damage", [{**last, "kind": "verify", "status": 1, "text": ""}]),
        ("honest_exits", "75 unasked", [{**end, "status": 75}]),
        ("honest_exits", "a crash", [{**end, "status": -6}]),
        ("honest_exits", "a false refusal", [after, said, {**said, "kind": "exit", "status": 1}]),
        ("finishes", "a hang", [{**last, "kind": "hang", "commands": [0]}]),
        ("saved_stays_saved", "a lost task", [{**early, "kind": "launch"}, claim, status]),
        ("saved_work_rests", "a lane aligned again", [{**reads, **early}, {**reads, **last}]),
    ]
    for folder in select(events, "folder", launch=end["launch"], when="after")[:1]:
        gone, stranger = {**folder, "inode": 0, "files": {}}, {**folder, "sample": "stranger"}
        forgeries += [
            ("deliveries_are_right", "a folder of nobody", [stranger]),
            ("deliveries_are_right", "a flawed folder", [{**folder, "inode": -1, "flaw": "short"}]),
            ("deliveries_are_right", "0 with no folders", [{**end, "folders": {}}]),
            (
                "deliveries_are_final",
                "a deleted folder",
                [stranger, {**gone, "sample": "stranger"}],
            ),
        ]
    missed = [what for name, what, added in forgeries if name not in dict(judge(events + added))]
    # The judge is blind if the library did not see lanes being aligned.
    seen = {lane for reads in select(events, "reads") for lane in reads["aligned"]}
    return missed + ["an alignment"] * (not seen.issuperset(select(events, "end")[0]["lanes"]))
