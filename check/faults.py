"""The faults. Each takes the job, does its harm, and ends any part of it that is temporary."""

import contextlib
import errno
import glob
import os
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import processes
import sites
from job import wait_until


def victim(job):
    """A running host. Half of the time it is the first, which is the likeliest to lead."""
    running = sorted(job.running(), key=lambda command: command.host) or job.commands[-1:]
    return job.rng.choice([running[0], job.rng.choice(running)])


def linger(job):
    """Waits for less than `--suspect-after`, about as long, or much longer."""
    time.sleep(job.rng.choice([0.5, 1.5, 3, 7]))


def outlast(job, lost):
    """Waits for the output, which the hosts other than `lost` must make by themselves."""

    def over():
        return job.is_done() or all(command.host == lost.host for command in job.running())

    if not wait_until(over, job.patience):
        job.record.add("stuck", lost=lost.number, seconds=job.patience)


def send(job, command, pids, name):
    if command.running:
        whole = command.pid in pids
        job.record.add("signal", name=name, commands=[command.number] * whole, pids=pids)
        processes.send(pids, signal.Signals["SIG" + name])


def some_node(job, command):
    wait_until(lambda: processes.nodes(command.pid) or not command.running, 10)
    nodes = processes.nodes(command.pid)
    job.rng.shuffle(nodes)
    return nodes[:1]


def kill_node(job):
    command = victim(job)
    send(job, command, some_node(job, command), "KILL")


def end_host(job, command, pids, name):
    send(job, command, pids, name)
    if job.rng.random() < 0.6:
        linger(job)
        if not command.running:
            job.start(command.host, job.same_job(command.arguments))


def kill_host(job):
    command = victim(job)
    end_host(job, command, processes.family(command.pid), "KILL")


def kill_parent_only(job):
    command = victim(job)
    end_host(job, command, [command.pid], "KILL")


def terminate_host(job):
    command = victim(job)
    end_host(job, command, [command.pid], "TERM")


def pause(job, targets, wait=linger):
    since = time.time()
    for command, pids in targets:
        send(job, command, pids, "STOP")
    wait(job)
    for _, pids in targets:
        processes.send(pids, signal.SIGCONT)
    job.record.add("absence", since=since, commands=[command.number for command, _ in targets])


def pause_node(job):
    command = victim(job)
    pause(job, [(command, some_node(job, command))])


def pause_host(job):
    command = victim(job)
    pause(job, [(command, processes.family(command.pid))])


def pause_all(job):
    pause(job, [(command, processes.family(command.pid)) for command in job.running()])


def pause_for_good(job):
    """A node or a host sleeps until the job is done, and then wakes."""
    command = victim(job)
    pids = job.rng.choice([some_node(job, command), processes.family(command.pid)])
    pause(job, [(command, pids)], wait=lambda job: outlast(job, command))


def restart(job):
    job.kill_all()
    job.record.add("idle")
    job.launch()


def terminate_all(job):
    name = job.rng.choice(["TERM", "INT"])
    for command in job.running():
        send(job, command, [command.pid], name)
    job.await_end(90)
    job.launch()


def terminate_every_process(job):
    """As a scheduler does: nodes and users' commands get the signal too, in any order."""
    for command in job.running():
        family = processes.family(command.pid)
        send(job, command, job.rng.sample(family, len(family)), "TERM")
    job.await_end(90)
    job.launch()


def start_twice(job):
    if not any(event["kind"] == "twice" for event in job.record.events):
        job.record.add("twice")
        job.launch(beside=True)


def damage(job, kinds=("runs/*/*/*", "manifests/*/*", "out/*/*/*.part", "scratch/**/*")):
    """Flips a bit in, cuts short or deletes one file of saved work; perhaps restarts on it."""
    rng = job.rng

    def files():
        # Each step in Python has a state folder within the job's.
        patterns = [f"{job.state}/{step}{kind}" for kind in kinds for step in ("", "*/")]
        paths = (path for pattern in patterns for path in glob.glob(pattern, recursive=True))
        return sorted(map(Path, filter(os.path.isfile, paths)))

    wait_until(lambda: files() or not job.running(), 10)
    with contextlib.suppress(OSError, IndexError):
        path = rng.choice(files())
        how, at = rng.choice(["flip", "flip", "truncate", "delete"]), rng.random()
        job.record.add("damage", how=how, path=str(path))
        offset = int(at * path.stat().st_size)
        if how == "delete":
            path.unlink()
        elif how == "truncate":
            os.truncate(path, offset)
        else:
            with open(path, "r+b", buffering=0) as file:
                byte = os.pread(file.fileno(), 1, offset)[0]
                os.pwrite(file.fileno(), bytes([byte ^ 4]), offset)
        # For whoever reads the record: a write that ends after the last check cannot be noticed.
        job.record.add("damage done", name_remains=path.name in os.listdir(path.parent))
    if rng.random() < 0.5:
        restart(job)


def damage_late(job):
    """Damages the map's work once some of it has been reduced, and has it read again."""

    def has_parts():
        return glob.glob(f"{job.state}/out/*/*/*.part")

    wait_until(lambda: has_parts() or not job.running(), 60)
    time.sleep(job.rng.uniform(0, 2))
    damage(job, job.rng.choice([["runs/*/*/*"], ["runs/*/*/*"], ["out/*/*/*.part"]]))
    job.rng.choice([kill_node, kill_host, restart])(job)


def stranger(job):
    for port in range(job.port, job.port + 4):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port), 1) as link:
            link.sendall(job.rng.randbytes(job.rng.choice([1, 64, 70000])))


def fill_disk(job):
    job.record.add("full")
    job.site.fill(leave=job.rng.choice([0, 20 << 10, 2 << 20]))
    linger(job)
    job.site.heal()


def power_cut(job, patience=5):
    """Just after an announcement or the output, everything dies and unsynced writes are lost."""
    seen = len(job.record.events)

    def news():
        fresh = job.record.events[seen:]
        return any("saved phase" in e.get("text", "") or e["kind"] == "exit" for e in fresh)

    wait_until(news, patience)
    for command in job.running():
        send(job, command, [command.pid], "KILL")
        processes.send([-command.pid], signal.SIGKILL)
    with job.storage_lock:
        job.site.drop_unsynced()
        job.kill_all()
        time.sleep(0.2)
        job.site.remount()
    job.record.add("idle")
    job.launch()


def sever(job, verb, *sides, wait=linger):
    since = time.time()
    job.record.add("network", verb=verb, sides=[list(side) for side in sides])
    job.site.order(verb, *(",".join(map(str, side)) for side in sides))
    wait(job)
    job.site.heal()
    numbers, stall = [command.number for command in job.commands], verb == "stall" or None
    job.record.add("absence", since=since, commands=numbers, stall=stall)


def others(job, hosts):
    return [host for host in range(len(job.site.addresses)) if host not in hosts]


def partition(job):
    side = {victim(job).host, victim(job).host}
    sever(job, "cut", side, others(job, side))


def cut_one_way(job):
    side = [victim(job).host]
    sever(job, "mute", *job.rng.sample([side, others(job, side)], 2))


def cut_one_link(job):
    side = [victim(job).host]
    sever(job, "cut", side, [job.rng.choice(others(job, side))])


def cut_from_storage(job):
    sever(job, "cut", [victim(job).host], ["fs"])


def isolate(job):
    side = [victim(job).host]
    sever(job, "cut", side, [*others(job, side), "fs"])


def cut_for_good(job):
    """A host loses one peer, all of them, or storage too, until the job is done."""
    command = victim(job)
    peers = others(job, [command.host])
    lost = job.rng.choice([peers[:1], peers, [*peers, "fs"]])
    sever(job, "cut", [command.host], lost, wait=lambda job: outlast(job, command))


def cut_briefly(job):
    """Any cut, for about `--suspect-after`: links may break, and yet no host be dropped."""
    side = [victim(job).host]
    peers = others(job, side)
    lost = job.rng.choice([peers, peers, [job.rng.choice(peers)], ["fs"], [*peers, "fs"]])
    verb = job.rng.choice(["mute", "mute", "cut"])
    seconds = job.rng.uniform(0.5, 1.5) * job.suspect_seconds
    sever(job, verb, *job.rng.sample([side, lost], 2), wait=lambda job: time.sleep(seconds))


def stall_server(job):
    sever(job, "stall")


def await_rename(job):
    """Until an old output has gone or a new one has come. Renames are slow in such jobs."""
    before = job.output_identity()
    wait_until(lambda: job.output_identity() != before or not job.running(), 60)


def strike_at_rename(job):
    await_rename(job)
    job.rng.choice([restart, kill_host, pause_host, pause_for_good, terminate_every_process])(job)


def power_cut_at_rename(job):
    await_rename(job)
    time.sleep(job.rng.choice([0, 0.4, 0.7]))
    power_cut(job, patience=0)


def crawl(command, healed):
    """Lets a host run for a tenth of the time."""
    while not healed.is_set():
        family = processes.family(command.pid)
        processes.send(family, signal.SIGSTOP)
        time.sleep(0.18)
        processes.send(family, signal.SIGCONT)
        time.sleep(0.02)


def sicken(job, ailments):
    """Each command's host has its ailment, mostly until the others have finished the job."""
    healed, since = threading.Event(), time.time()
    for command, ailment in ailments.items():
        job.record.add("ailment", host=command.host, what=ailment)
        if ailment == "crawl":
            threading.Thread(target=crawl, args=[command, healed]).start()
        else:
            job.site.order(*ailment.split(), command.host)
    if job.rng.random() < 0.2:
        time.sleep(job.rng.choice([3, 10, 25]))
    else:
        lost = {command.host for command in ailments}

        def over():
            return job.is_done() or {command.host for command in job.running()} <= lost

        if not wait_until(over, 2 * job.patience):
            job.record.add("stuck", lost=[c.number for c in ailments], seconds=2 * job.patience)
    healed.set()
    job.site.heal()
    for command in ailments:
        job.site.order("throttle", 10000, command.host)
    job.record.add("absence", since=since, commands=[command.number for command in ailments])


def sicken_several(job):
    """Up to three hosts, and at most half."""
    running = job.running()
    sick = job.rng.sample(running, min(job.rng.choice([2, 3]), len(running) // 2))
    ailments = ["throttle 1", "lose 10", "lose 30", "choke 0", "choke 50", "crawl"]
    sicken(job, {command: job.rng.choice(ailments) for command in sick})


def hang_writes(job):
    sicken(job, {victim(job): "choke 0"})


@contextlib.contextmanager
def wrong_mount(job, host):
    """A host's mount goes, or something hides all or part of it."""
    rng, shared, state = job.rng, job.site.shared, job.state
    copy = job.folder / f"copy-{len(job.record.events)}"
    inputs = [shared / "inputs", *sorted(filter(Path.is_dir, shared.glob("inputs/*/*")))]
    parts = [state, state, *(state / name for name in ("runs", "log", "out")), rng.choice(inputs)]
    part = rng.choice(parts + 2 * [state.parent, job.output.parent] * job.is_apart)
    fresh = f"{sites.FILESERVER} mount {sites.SERVER} {shared} -o nonempty"
    hide, drop = "mount -t tmpfs none", f"umount -l {shared}"
    place, harm, cure = rng.choice(
        [
            (shared, f"{drop} && {hide} {shared}", f"{drop}; setsid {fresh}"),
            (shared, f"{drop} && setsid {fresh}", "true"),
            (shared, f"{hide} {shared}", drop),
            *2 * [(part, f"{hide} {part}", f"umount -l {part}")],
            (part, f"cp -a {part} {copy}; mount --bind {copy} {part}", f"umount -l {part}"),
        ]
    )

    def on_host(script):
        line = [*job.site.prefix(host), "sh", "-c", script]
        subprocess.run(list(map(str, line)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    job.unmounted.add(host)
    job.record.add("bad storage", host=host, what=harm, hides_state=state.is_relative_to(place))
    on_host(harm)
    yield
    on_host(cure)
    job.unmounted.remove(host)


@contextlib.contextmanager
def failing_calls(job, host):
    """Some of one host's calls to storage fail every time, or never return."""
    rng, state = job.rng, job.state
    calls = rng.choice(["OLSRWFN", "OLSRWFN", "L", "LS", "OR", "R", "WFN", "W", "F", "N"])
    number = rng.choice([errno.EIO, errno.ESTALE, 0] + [errno.EROFS] * (calls[0] in "WFN"))
    place = rng.choice([job.site.shared, job.site.shared, state, state / "log", state / "out"])
    order = f"{number} {calls} {place}"
    job.record.add("bad storage", host=host, what=order, hides_state=False)
    job.storage_errors.order(host, order)
    yield
    job.storage_errors.order(host, "")


def endure(job, command):
    """Leaves a host as it is for a while, or until the others have finished the job."""
    job.rng.choice([linger, lambda job: outlast(job, command)])(job)


def spoil_storage(job, harm):
    command, since = victim(job), time.time()
    with harm(job, command.host):
        endure(job, command)
    job.record.add("absence", since=since, commands=[command.number])


def drop_mount(job):
    spoil_storage(job, wrong_mount)


def fail_calls(job):
    spoil_storage(job, failing_calls)


def start_on_bad_storage(job):
    """The first host, which would plan, or the second, is wrong from before the launch."""
    job.kill_all()
    job.record.add("idle")
    host, since = job.rng.choice([0, 0, 1]), time.time()
    with job.rng.choice([wrong_mount, wrong_mount, failing_calls])(job, host):
        job.launch(least=3)
        endure(job, job.hosts[host])
    job.record.add("absence", since=since, commands=[job.hosts[host].number])


ANYWHERE = [kill_node, kill_host, kill_parent_only, restart, start_twice, damage, damage]
ANYWHERE += [terminate_host, terminate_all, terminate_every_process]
ANYWHERE += [pause_node, pause_host, pause_all, pause_for_good]
CUTS = [partition, cut_one_way, cut_one_link, cut_from_storage, isolate, cut_for_good]
ON_DISK = ANYWHERE + [stranger] + 3 * [fill_disk, power_cut]
ON_NFS = ANYWHERE + 2 * [*CUTS, stall_server]
ON_RIG = ON_NFS + [sicken_several, hang_writes, drop_mount, fail_calls, start_on_bad_storage]
UPSETS = [kill_node, kill_host, pause_host, restart]
# Other menus for the rig, by the name that `--faults` takes.
SPECIAL = {
    "short-cuts": [cut_briefly],
    "sickness": 5 * [sicken_several] + 2 * [hang_writes] + UPSETS,
    "mounts": 6 * [drop_mount] + 3 * [start_on_bad_storage] + UPSETS + [stall_server],
    "errors": 8 * [fail_calls] + UPSETS + [stall_server],
}
