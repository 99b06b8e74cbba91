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


def hosts_hidden(events, absence, host):
    """The hosts whose word one fault kept from `host`."""
    for cut in select(events, "network"):
        sides = [set(side) - {"fs"} for side in cut["sides"]]
        if absence["since"] <= cut["t"] < absence["t"] and all(sides):
            return set().union(*(b for a, b in (sides, sides[::-1]) if host in a))
    return hosts_struck(events, absence)


def hosts_away(events, since, until):
    """The hosts that a fault struck at any time in between. A stall of the server strikes none."""
    absences = select(events, "absence", stall=None)
    absences = [it for it in absences if it["since"] <= until and it["t"] >= since]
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
    """`--overwrite` needs more than half of the hosts (docs/workflows.md). A minority may refuse.

    A host is in one only if, just before it refused, too many others were down or out of order,
    or it was cut off from them. Its own pause, or its own cut from storage, is no reason.
    """
    when, words = last_words(events, end)
    if "most of the hosts have started" not in words:
        return False
    command = select(events, "command", command=end["command"])[0]
    lines = select(events, "stderr", command=end["command"])
    began = max([command["t"], *(it["t"] for it in lines if "has returned" in it["text"])])
    lately, host = max(began, when - REACTION_SECONDS), command["host"]
    # Hosts are started, and refuse, within a second of each other.
    others = hosts_up(events, began + 1, when - 1) - {host}
    for absence in select(events, "absence", stall=None):
        if absence["since"] <= when and absence["t"] >= lately:
            others -= hosts_hidden(events, absence, host)
    roster = command["line"][command["line"].index("--hosts") + 1].split(",")
    return 2 * (1 + len(others)) <= len(roster)


def was_last_or_outside(events, end):
    """A host whose storage is wrong is excluded, and exits with the others (docs/operating.md).

    It may fail, naming the folder, only if no sound host is left, or if it has never seen the
    job's secret and so cannot prove itself to the others. One that had spoken has seen it. A script
    in Python may also fail once the step is over, since it cannot read the result.
    """
    job, command = select(events, "job")[0], select(events, "command", command=end["command"])[0]
    when, words = last_words(events, end)
    harms = [it for it in select(events, "bad storage", host=command["host"]) if it["t"] < when]
    if job["shared"] not in words or not harms:
        return False
    cures = [it["t"] for it in select(events, "absence") if it["t"] > harms[-1]["t"]]
    cured = min(cures, default=math.inf)
    if cured < command["t"]:
        return False
    lines = [it for it in select(events, "stderr") if it["t"] > command["t"]]
    signs = [it["t"] for it in lines if re.search(r"epoch \d+[:,]", it["text"])]
    signs += [it["t"] for it in select(lines, "stderr", command=end["command"])]
    if harms[-1]["hides_state"] and harms[-1]["t"] < min(signs, default=math.inf):
        return True
    if cured < when - REACTION_SECONDS:
        return False
    returns = [it["t"] for it in lines if "has returned" in it["text"]]
    if any(harms[-1]["t"] - REACTION_SECONDS < t < when + REACTION_SECONDS for t in returns):
        return True
    others = hosts_up(events, when, when - 1) - {command["host"]}
    return not others - hosts_away(events, when - REACTION_SECONDS, when)


def had_nothing_to_save(events, end):
    """A signal may find no handler as a program starts, or once a script has left its job."""
    if end["output"]:
        return True
    number = end["command"]
    said = [it for it in select(events, "stderr", command=number) if "logstep: " in it["text"]]
    return not said and not select(events, "mapper start", command=number)


def is_trial(events, start):
    """While a host is excluded for its tasks, its trial may repeat saved ones (docs/operating.md).

    That is the task that failed there. Others pass only on a host that the check itself slowed.
    """
    lines = select(events, "stderr", command=start["command"])
    said = [line["text"] for line in lines if line["t"] < start["t"]]
    news = [text for text in said if re.search("this host (is excluded|has passed)", text)]
    reason = f"is excluded .*succeed on other hosts: task {start['task']} "
    crawls = select(events, "ailment", host=host_of(events, start["command"]), what="crawl")
    if any(crawl["t"] < start["t"] for crawl in crawls):
        reason += "|is excluded .*its processor or"
    return bool(news and re.search(reason, news[-1]))
