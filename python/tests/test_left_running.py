"""A call counts only once the threads and programs that it has started have done their work."""

from pathlib import Path

import pytest

SCRIPT = """
    import concurrent.futures as futures, ctypes, joblib, multiprocessing, subprocess, threading
    import asyncio, queue, resource
    def save(seconds):
        time.sleep(seconds)
        with open(logstep.out() / "made", "w") as file: file.write("whole")
    def add(path=None, seconds=0):
        time.sleep(seconds)
        for letter in "whole":
            with open(path or FILE(), "a") as file: file.write(letter)
            del file
            time.sleep(0.3)
    def begun():
        while not FILE().exists(): time.sleep(0.01)
    def serve(paths):
        while True: paths.get().write_text("whole"), paths.task_done()
    def answer(paths, done):
        while True: path = paths.get(); path.write_text("whole"); done.put(1)
    def ask(make, queue):
        make(target=answer, args=[paths := queue(), done := queue()], daemon=True).start()
        paths.put(FILE()), done.get(), queues.extend([paths, done])
    queues = []
    async def add_in_turns():
        for letter in "whole":
            with open(FILE(), "a") as file: file.write(letter)
            await asyncio.sleep(0.3)
    def in_a_loop(work):
        threading.Thread(target=(loop := asyncio.new_event_loop()).run_forever, daemon=True).start()
        return asyncio.run_coroutine_threadsafe(work, loop)
    IN_A_THREAD = (
        "import os, threading; threading.Thread(target=lambda: "
        "(print(flush=True), sum(range(10**7 * 3)), "
        "open(os.environ['LOGSTEP_OUT'] + '/made', 'w').write('whole'))).start()"
    )
    WRITES, FILE = "(sleep 2; printf whole) >$LOGSTEP_OUT/made", lambda: logstep.out() / "made"
    def give_up(command):
        program = subprocess.Popen(command, shell=True, stdout=-1)
        program.stdout.readline(), program.kill(), program.wait()
    def sh(command): return subprocess.Popen(command, shell=True)
    kept = functools.lru_cache(lambda make, *arguments: make(*arguments))
    def task(n):
        {}
        yield n, n
    if __name__ == "__main__":
        with logstep.Job("out", threads=1) as job: job.run([0], map=task)
"""


@pytest.mark.parametrize(
    "work",
    [
        "threading.Thread(target=save, args=[2]).start()",
        "sh('(sleep 2; printf whole) >$LOGSTEP_OUT/made')",
        "os.system('(sleep 2; printf whole) >$LOGSTEP_OUT/made &')",
        "subprocess.run(WRITES + ' &', shell=True, start_new_session=True)",
        "os.system('exec >$LOGSTEP_OUT/made; timeout 60 sh -c \"sleep 2; printf whole\" &'), "
        "time.sleep(0.5)",
        "ctypes.CDLL(None).system(b'(sleep 2; printf whole) >$LOGSTEP_OUT/made &')",
        "subprocess.Popen('sleep 2; printf whole', shell=True, stdout=open(FILE(), 'w'))",
        "subprocess.Popen([sys.executable, '-c', IN_A_THREAD], stdout=-1).stdout.readline()",
        "sh('sleep 2; printf whole >$LOGSTEP_OUT/made')",
        "multiprocessing.Process(target=save, args=[2]).start()",
        "kept(multiprocessing.Pool, 1).apply_async(save, [2])",
        "threading.Timer(0, save, [2]).start()",
        "threading.Thread(target=add, args=[FILE(), 2], daemon=True).start()",
        "threading.Thread(target=add, daemon=True).start(), begun()",
        "multiprocessing.Process(target=add, daemon=True).start(), begun()",
        "in_a_loop(add_in_turns()), begun()",
        "kept(futures.ThreadPoolExecutor, 1).submit(save, 2)",
        "kept(futures.ProcessPoolExecutor, 1).submit(save, 2)",
        "kept(futures.ProcessPoolExecutor, 1).submit(abs, 1).add_done_callback(lambda _: save(2))",
    ],
)
def test_a_file_is_whole_though_the_function_has_not_waited_for_it(run, work):
    run(SCRIPT.format(work))
    assert Path("out/files/made").read_text() == "whole"


def test_so_is_that_of_a_process_which_a_fork_server_starts_in_a_later_call(run):
    run("""
        from multiprocessing import get_context
        def task(n):
            command = f"exec >{logstep.out()}/made{n}; sleep 2; printf whole"
            get_context("forkserver").Process(target=os.system, args=[command]).start()
            yield n, n
        if __name__ == "__main__":
            with logstep.Job("out", nodes=1, threads=1) as job:
                job.run(range(2), map=task)
    """)
    assert Path("out/files/made0").read_text() == Path("out/files/made1").read_text() == "whole"


@pytest.mark.parametrize(
    "work, name",
    [
        ("threading.Thread(target=save, args=[600], name='saver').start()", "the thread saver"),
        ("threading.Thread(target=add, args=[FILE(), 600], daemon=True).start()", "daemon thread"),
        ("sh('sleep 600 >$LOGSTEP_OUT/made')", "sleep 600"),
        ("sh('sleep 600; printf whole >$LOGSTEP_OUT/made')", "sleep 600"),
        ("multiprocessing.Process(target=save, args=[600]).start()", "job.py"),
        ("kept(multiprocessing.Pool, 1).apply_async(save, [600])", "a multiprocessing.Pool"),
        ("kept(sh, 'sleep 600 >>$TMPDIR/log')", "sleep 600"),
        ("kept(sh, 'setsid sleep 600 &')", "sleep 600"),
        ("kept(sh, 'sleep 600 >/dev/null 2>&1')", "sleep 600"),
    ],
)
def test_the_step_fails_by_name_if_that_takes_long(run, work, name):
    script = "    logstep._left_running._WAIT_SECONDS = 1" + SCRIPT.format(work)
    refusal = run(script, status=1).rpartition("a function has started ")[2]
    assert name in refusal and "wait for it or end it before the function returns" in refusal


@pytest.mark.parametrize("kind", ["Thread", "Process"])
def test_but_an_executor_is_waited_for_since_its_work_cannot_be_ended(run, kind):
    work = f"pool = futures.{kind}PoolExecutor(1); pool.submit(save, 3); pool.shutdown(wait=False)"
    said = run("    logstep._left_running._WAIT_SECONDS = 1" + SCRIPT.format(work))
    assert Path("out/files/made").read_text() == "whole" and "JobFailed" not in said


def test_what_a_killed_program_leaves_behind_has_been_given_up(run):
    run(SCRIPT.format("give_up('exec 3>$TMPDIR/made; sleep 600 & echo; wait')"))


@pytest.mark.parametrize(
    "work",
    [
        "kept(futures.ThreadPoolExecutor, 2).submit(abs, n).result()",
        "kept(futures.ProcessPoolExecutor, 2).submit(abs, n).result()",
        "kept(open, os.devnull, 'w'), kept(multiprocessing.Pool, 2).map(abs, [n])",
        "joblib.Parallel(2)(joblib.delayed(abs)(it) for it in range(4))",
        "kept(multiprocessing.get_context('spawn').Pool, 1).map(abs, [n])",
        "multiprocessing.Process(target=os.system, args=['sleep 600'], daemon=True).start()",
        "threading.Thread(target=save, args=[600], daemon=True).start()",
        "FILE().touch(), threading.Thread(target=time.sleep, args=[600], daemon=True).start()",
        "kept(multiprocessing.Pool, 1).apply(save, [0])",
        "threading.Thread(target=serve, args=[paths := queue.Queue()], daemon=True).start(), "
        "paths.put(FILE()), paths.join()",
        "ask(threading.Thread, queue.SimpleQueue)",
        "ask(threading.Thread, multiprocessing.Queue)",
        "ask(multiprocessing.Process, multiprocessing.Queue)",
        "in_a_loop(add_in_turns()).result()",
    ],
)
def test_idle_pools_and_daemons_may_stay(run, work):
    run(SCRIPT.format(work))


def test_a_write_that_fails_fails_its_task_though_the_function_goes_on(run):
    work = (
        "resource.setrlimit(resource.RLIMIT_FSIZE, (1000, -1)), "
        "os.write(made := os.open(FILE(), os.O_CREAT | os.O_WRONLY), bytes(2000)), os.close(made)"
    )
    assert "could not write" in run(SCRIPT.format(work), status=1)
