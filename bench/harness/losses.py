"""A stream of lost hosts, which all come back. It needs a network namespace of its own."""

import random
import re
import signal
import time
from argparse import ArgumentParser, Namespace
from collections import Counter
from contextlib import suppress
from pathlib import Path

from . import tools
from .hosts import Hosts

EPOCH, SAVED = re.compile(r"epoch \d+(?:, view \d+)?: "), re.compile(r"saved phase \d+")
AWAY_SECONDS = {"kill": 3, "pause": 15, "vanish": 15}
# Packets to the addresses in this set get no answer, not even a refusal.
FIREWALL = """
add table ip losses;
add set ip losses vanished { type ipv4_addr; };
add chain ip losses input { type filter hook input priority 0; };
add rule ip losses input ip daddr @vanished drop
"""


def add_options(parser: ArgumentParser) -> None:
    add = parser.add_argument
    kinds = """kill: it is started again after 3 s. pause: it wakes after 15 s. vanish: it answers
        no packet, as if its power were cut, and starts afresh after 15 s. mixed (the default):
        kills and pauses, and every fourth strikes the leader"""
    add("--fault", choices=[*AWAY_SECONDS, "mixed"], default="mixed", help=kinds)
    add("--burst", type=int, default=1, help="how many hosts each fault strikes (default: 1)")
    spare = "begin once a phase is saved, and spare the leader and the busiest host"
    add("--bystanders", action="store_true", help=spare)


class Stream:
    """Faults, so many seconds apart. With 0 there are none."""

    def __init__(self, hosts: Hosts, addresses: list[str], every: float, options: Namespace):
        self.hosts, self.addresses, self.every, self.options = hosts, addresses, every, options
        self.dice = random.Random(options.seed)
        self.count, self.due = 0, time.monotonic() + every
        # Each victim's fault, and when it is to come back.
        self.away: dict[int, tuple[str, float]] = {}
        self.ticks_before: Counter[int] = Counter()
        if every and options.fault == "vanish":
            tools.need_packages("nftables")
            tools.run("nft", FIREWALL)

    def go_on(self) -> None:
        """Does whatever is due."""
        now = time.monotonic()
        for host in [host for host, (_, back) in self.away.items() if back <= now]:
            self._bring_back(host)
        if not self.every or now < self.due:
            return
        self.due = now + self.every
        if victims := self._choose_victims():
            self.count += 1
        for victim in victims:
            fault = self.options.fault
            self._strike(victim, self.dice.choice(["kill", "pause"]) if fault == "mixed" else fault)

    def end(self) -> None:
        for host in list(self.away):
            self._bring_back(host)

    def _choose_victims(self) -> list[int]:
        present = self.hosts.running.keys() - self.away.keys()
        _, leader, _ = self.hosts.said(EPOCH)[-1]
        if self.options.bystanders:
            busiest = self._busiest()
            present = present - {leader, busiest} if self.hosts.said(SAVED) else set()
        victims = self.dice.sample(sorted(present), min(self.options.burst, len(present)))
        is_leaders_turn = self.options.fault == "mixed" and self.count % 4 == 3
        if is_leaders_turn and leader in present and leader not in victims:
            victims[0] = leader
        return victims

    def _busiest(self) -> int:
        """The host whose processes have computed most since this was last asked."""
        ticks: Counter[int] = Counter()
        for stat in Path("/proc").glob("[0-9]*/stat"):
            with suppress(OSError):
                fields = stat.read_text().rpartition(")")[2].split()
                group, user, system = int(fields[2]), int(fields[11]), int(fields[12])
                ticks[group] += user + system
        used, self.ticks_before = ticks - self.ticks_before, ticks
        return int(max(self.hosts.running, key=lambda host: used[self.hosts.running[host].pid]))

    def _strike(self, host: int, fault: str) -> None:
        self.away[host] = fault, time.monotonic() + AWAY_SECONDS[fault]
        if fault == "kill":
            self.hosts.kill(host)
            return
        # A vanished host is killed only as it comes back, or its kernel would close its links.
        self.hosts.signal(host, signal.SIGSTOP)
        if fault == "vanish":
            self._change_firewall("add", host)

    def _bring_back(self, host: int) -> None:
        fault, _ = self.away.pop(host)
        if fault == "pause":
            self.hosts.signal(host, signal.SIGCONT)
            return
        if fault == "vanish":
            self.hosts.kill(host)
            self._change_firewall("delete", host)
        self.hosts.start(host)

    def _change_firewall(self, verb: str, host: int) -> None:
        tools.run("nft", f"{verb} element ip losses vanished {{ {self.addresses[host]} }}")
