"""A call counts only once the threads and programs that it has started have done their work."""

from pathlib import Path

import pytest
from test_script_files import Spoilt

SCRIPT = """
    import concurrent.futures as futures, ctypes, joblib, multiprocessing, subprocess, threading
    def save(seconds):
        time.sleep(seconds)
        with open("made", "w") as file: file.write("whole")
    IN_A_THREAD = (
        "import threading; threading.Thread(target=lambda: "
        "(print(flush=True), sum(range(10**7 * 3)), open('made', 'w').write('whole'))).start()"
    )
    def give_up(command):
        program = subprocess.Popen(command, shell=True, stdout=-1)
        program.stdout.readline(), program.kill(), program.wait()
    def sh(command): return subprocess.Popen(command, shell=True)
    kept = functools.lru_cache(lambda make, *arguments: make(*arguments))
    def task(n):
        {}
        yield n, n
    with logstep.Job("out", threads=1) as job:
        job.run([0], map=task)
"""


@pytest.mark.parametrize(
    "work",
    [
        "threading.Thread(target=save, args=[2]).start()",
        "sh('(sleep 2; printf whole) >made')",
        "os.system('(sleep 2; printf whole) >made &')",
        "subprocess.run('(sleep 2; printf whole) >made &', shell=True, start_new_session=True)",
        "os.system('exec >made; timeout 60 sh -c \"sleep 2; printf whole\" &'), time.sleep(0.5)",
        "ctypes.CDLL(None).system(b'(sleep 2; printf whole) >made &')",
        "subprocess.Popen('sleep 2; printf whole', shell=True, stdout=kept(open, 'made', 'w'))",
        "subprocess.Popen([sys.executable, '-c', IN_A_THREAD], stdout=-1).stdout.readline()",
        "threading.Timer(0, save, [2]).start()",
        "kept(futures.ThreadPoolExecutor, 1).submit(save, 2)",
        "kept(futures.ProcessPoolExecutor, 1).submit(save, 2)",
        "kept(futures.ProcessPoolExecutor, 1).submit(abs, 1).add_done_callback(lambda _: save(2))",
    ],
)
def test_a_file_is_whole_though_the_function_has_not_waited_for_it(run, work):
    run(SCRIPT.format(work))
    assert Path("made").read_text() == "whole"


def test_so_is_that_of_a_process_which_a_fork_server_starts_in_a_later_call(run):
    run("""
        from multiprocessing import get_context
        def task(n):
            command = f"exec >made{n}; sleep 2; printf whole"
            get_context("forkserver").Process(target=os.system, args=[command]).start()
            yield n, n
        if __name__ == "__main__":
            with logstep.Job("out", nodes=1, threads=1) as job:
                job.run(range(2), map=task)
    """)
    assert Path("made0").read_text() == Path("made1").read_text() == "whole"


@pytest.mark.parametrize(
    "work", ["threading.Thread(target=save, args=[600]).start()", "sh('sleep 600 >made')"]
)
def test_the_step_fails_if_that_takes_long(run, work):
    script = "    logstep._left_running._WAIT_SECONDS = 0.1" + SCRIPT.format(work)
    assert "wait for it or end it before the function returns" in run(script, status=1)


@pytest.mark.parametrize("kind", ["Thread", "Process"])
def test_but_an_executor_is_waited_for_since_its_work_cannot_be_ended(run, kind):
    work = f"pool = futures.{kind}PoolExecutor(1); pool.submit(save, 3); pool.shutdown(wait=False)"
    said = run("    logstep._left_running._WAIT_SECONDS = 1" + SCRIPT.format(work))
    assert Path("made").read_text() == "whole" and "JobFailed" not in said


def test_what_a_killed_program_leaves_behind_has_been_given_up(run):
    run(SCRIPT.format("give_up('exec 3>made; sleep 600 & echo; wait')"))


@pytest.mark.parametrize(
    "work",
    [
        "kept(futures.ThreadPoolExecutor, 2).submit(abs, n).result()",
        "kept(futures.ProcessPoolExecutor, 2).submit(abs, n).result()",
        "kept(open, 'log', 'w'), kept(multiprocessing.Pool, 2).map(abs, [n])",
        "joblib.Parallel(2)(joblib.delayed(abs)(it) for it in range(4))",
        "kept(sh, 'sleep 600 >>log')",
        "kept(sh, 'setsid sleep 600 &')",
        "kept(sh, 'sleep 600 >/dev/null')",
        "kept(sh, 'sleep 600 >server.log')",
        "kept(sh, 'sleep 600 >server.out 2>&1')",
        "threading.Thread(target=save, args=[600], daemon=True).start()",
    ],
)
def test_idle_pools_and_servers_may_stay(run, work):
    run(SCRIPT.format(work))


def test_a_server_may_share_the_file_to_which_the_script_prints(run):
    redirect = "    for it in 1, 2: os.dup2(os.open('said', os.O_CREAT | os.O_WRONLY), it)"
    run(redirect + SCRIPT.format("kept(sh, 'exec sleep 600 2>/dev/null'), time.sleep(0.5)"))


@pytest.mark.xfail(strict=True, raises=Spoilt, reason="it looks like an idle server")
@pytest.mark.parametrize(
    "work",
    [
        "sh('sleep 600; printf whole >made')",
        "multiprocessing.Process(target=save, args=[600]).start()",
    ],
)
def test_a_program_that_sleeps_before_it_opens_its_file_is_not_killed_in_silence(start, work):
    script = start(SCRIPT.format(work))
    script.communicate(timeout=120)
    if script.returncode == 0 and not Path("made").exists():
        raise Spoilt
