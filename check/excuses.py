"""What looks like a broken promise, but a guide allows. Each excuse is no wider than its guide."""

import math
import re

from record import select

# How long a host may take to act on what it found while a fault lasted.
REACTION_SECONDS = 10


def last_words(events, end):
    """When a command said its last line, and its last three."""
    lines = select(events, "stderr", command=end["command"])[-3:]
    return lines[-1]["t"] if lines else end["t"], "".join(line["text"] for line in lines)


def host_of(events, number):
    return select(events, "command", command=number)[0]["host"]


def hosts_up(events, since, until):
    """The hosts that ran one command all that while."""
    gone = {it["command"] for it in select(events, "exit") if it["t"] < until}
    commands = select(events, "command")
    return {it["host"] for it in commands if it["t"] < since and it["command"] not in gone}


def hosts_struck(events, absence):
    """The hosts that one fault paused, sickened, took the mount from or cut off from the rest."""
    cuts = [it for it in select(events, "network") if absence["since"] <= it["t"] < absence["t"]]
    sides = [set(side) - {"fs"} for cut in cuts for side in cut["sides"] if side != ["fs"]]
    if not sides:
        return {host_of(events, number) for number in absence["commands"]}
    return set().union(*(side for side in sides if len(side) == min(map(len, sides))))


def hosts_away(events, since, until):
    """The hosts that a fault struck at any time in between."""
    absences = [it for it in select(events, "absence") if it["since"] <= until and it["t"] >= since]
    return set().union(*(hosts_struck(events, absence) for absence in absences))


def was_out_of_touch(events, number, absence):
    """Whether a fault struck a command's host, or the host said that it was left out for it."""
    if number not in absence["commands"]:
        return False
    if host_of(events, number) in hosts_struck(events, absence):
        return True
    lines = select(events, "stderr", command=number)
    told = [line["t"] for line in lines if "went on without this host" in line["text"]]
    return any(absence["since"] < when < absence["t"] + REACTION_SECONDS for when in told)


def could_not_agree(events, end):
    """`--overwrite` needs more than half of the hosts, and two at least (docs/workflows.md).

    So a host may refuse if too few were in touch during this step, or if it was not one of them.
    """
    when, words = last_words(events, end)
    if "most of the hosts have started" not in words:
        return False
    command = select(events, "command", command=end["command"])[0]
    lines = select(events, "stderr", command=end["command"])
    began = max([command["t"], *(it["t"] for it in lines if "has returned" in it["text"])])
    roster = command["line"][command["line"].index("--hosts") + 1].split(",")
    # Hosts are started, and refuse, within a second of each other.
    present = hosts_up(events, began + 1, when - 1) - hosts_away(events, began, when)
    return command["host"] not in present or len(present) < max(2, len(roster) // 2 + 1)


def had_wrong_mount(events, end):
    """A host with a wrong mount is excluded, and exits with the others (docs/operating.md).

    It may fail, naming the folder, only if it is the last host or had not yet joined. So may a
    script in Python, which has to read each step's result, if it says to check the mount.
    """
    job, command = select(events, "job")[0], select(events, "command", command=end["command"])[0]
    when, words = last_words(events, end)
    spoilt = [it["t"] for it in select(events, "mount", host=command["host"]) if it["t"] < when]
    if job["shared"] not in words or not spoilt:
        return False
    absences = [it["t"] for it in select(events, "absence") if it["t"] > spoilt[-1]]
    if not command["t"] < min(absences, default=math.inf) > when - REACTION_SECONDS:
        return False
    if job["workload"].endswith("Python") and "mount" in words:
        return True
    epochs = [it["t"] for it in select(events, "stderr") if re.search(r"epoch \d+:", it["text"])]
    joined = min((t for t in epochs if t > command["t"]), default=math.inf)
    others = hosts_up(events, max(t for t in [0, *epochs] if t < when), when)
    others -= hosts_away(events, when - REACTION_SECONDS, when) | {command["host"]}
    return spoilt[-1] < joined or not others


def is_trial(events, start):
    """While a host is excluded for its tasks, its trial may repeat saved ones (docs/operating.md).

    That is the task that failed there or, if its processor is slow, any.
    """
    lines = select(events, "stderr", command=start["command"])
    said = [line["text"] for line in lines if line["t"] < start["t"]]
    news = [text for text in said if re.search("this host (is excluded|has passed)", text)]
    reason = f"is excluded .*(succeed on other hosts: task {start['task']} |its processor or)"
    return bool(news and re.search(reason, news[-1]))
