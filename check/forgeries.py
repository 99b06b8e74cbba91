"""Shows that the checker can fail: doctors a clean record in one way after another."""

import promises
from record import select


def forgeries(events):
    """(the promise that must object, what is forged, the events to add)."""
    end = events[-1]["t"]
    calm = select(events, "calm")[0]["t"]
    output, status, files = (select(events, kind)[-1] for kind in ("output", "status", "files"))
    exit_ = select(events, "exit")[-1]

    def poll(**changes):
        return {**status, "t": end + 2, "asked": end + 1, "reply": {**status["reply"], **changes}}

    yield "right_answer", "other bytes", {**output, "digest": "0" * 64}
    yield "right_answer", "a part that came late", {**output, "files": {}}
    yield "verifies", "a bad checksum", {"t": end, "kind": "verify", "status": 1, "said": ""}
    yield "old_output_stays_whole", "half of it", {"t": 0, "kind": "old output", "digest": "0"}
    yield "honest_exits", "0 with no output", {**exit_, "output": False}
    yield "honest_exits", "75 unasked", {**exit_, "status": 75}
    yield "honest_exits", "failure with no cause", {**exit_, "status": 1}
    said = select(events, "stderr")[-1]
    plea = {"t": said["t"], "kind": "signal", "name": "TERM", "commands": [said["command"]]}
    death = {**exit_, "t": end + 1, "command": said["command"], "status": -15, "output": False}
    yield "honest_exits", "death by SIGTERM", {**said, "text": "logstep: epoch 1:"}, plea, death
    yield "saved_stays_saved", "a lost phase", poll(saved_phases=0)
    # With several phases, no one file holds all the work.
    if not select(events, "damage") and len({tasks for *_, tasks in promises.saves(events)}) > 3:
        damage = {"t": end, "kind": "damage", "path": "runs/0/1/0.pack"}
        yield "saved_stays_saved", "all lost to one damaged file", damage, poll(saved_tasks=0)
    yield "finishes", "a hang", {"t": end, "kind": "hang", "commands": [0], "seconds": 120}
    yield "finishes", "an orphan", {"t": end, "kind": "leftover", "processes": ["sh"]}
    yield "goes_on_without", "a wait", {"t": end, "kind": "stuck", "lost": 0, "seconds": 120}
    yield "finished_is_finished", "running after complete", poll(state="running")
    blame = {**said, "t": end + 1, "text": "host 127.0.0.1 is excluded: it is slow"}
    yield "blames_justly", "a sound host excluded", blame
    host = select(events, "command", command=exit_["command"])[0]["host"]
    ailment = {"t": end + 1, "kind": "ailment", "host": host, "what": "lose 30"}
    drop = {**said, "t": end + 2, "command": exit_["command"], "text": "went on without this host"}
    yield "names_the_sick", "a host that comes and goes", ailment, *4 * [drop]
    excess = select(events, "job")[0]["memory_mib"] + 49
    yield "within_memory", "too much memory", {"t": calm, "kind": "memory", "mib": excess}
    yield "writes_nowhere_else", "a scratch file", {**files, "written": ["/var/tmp/spill"]}
    yield "tidy", "a draft left behind", {**files, "state": ["report.html.draft"]}
    yield "tidy", "a run left behind", {**files, "state": ["runs/1"]}
    is_new = not select(events, "job")[0].get("earlier_answers")
    if is_new and select(events, "mapper start") and not select(events, "damage"):
        # By the last command: an earlier one may have ended on trial, which would excuse it.
        again = {**select(events, "mapper start")[0], "t": end + 5, "command": exit_["command"]}
        yield "saved_tasks_rest", "one saved task run again", again
    if select(events, "mapper start"):
        late = {**select(events, "mapper start")[0], "t": end + 5}
        yield "finished_steps_rest", "a finished step run again", late


def unnoticed(events):
    """The forgeries that the right promise lets through."""
    binding = [promise.__name__ for promise in promises.binding(events)]
    return [
        what
        for promise, what, *forged in forgeries(events)
        if promise in binding and promise not in dict(promises.judge(events + forged))
    ]
