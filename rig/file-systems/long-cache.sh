# In place of scenario.sh, by SCENARIO=long-cache gluster.sh: a task of the second host makes a file that
# the first has just found absent. See journal/bugs/python/python-script-reads-stale-file.md.
host_count=2
mount_options=${MOUNT_OPTIONS---attribute-timeout=600 --entry-timeout=600}

await() { until [[ -e $signals/$1 ]]; do sleep 0.2; done; }

make_input() {
  cat >"$work/job.py" <<'SCRIPT'
import logstep, os, sys, time
host, signals = int(os.environ["HOST"]), os.environ["signals"]
def work(n):
    if os.environ["HOST"] == "1":
        (logstep.out() / str(n)).write_text("new and longer")
        open(f"{signals}/written", "w").close()
    while not os.path.exists(f"{signals}/written"): time.sleep(0.05)
    yield 0, n
if host == 0: os.path.exists("shared/out.state/step-1/files")
how = dict(host_index=host, nodes=1, threads=1, host_var="HOST", host_path=signals, start_wait="300s")
with logstep.Job("shared/out", hosts=sys.argv[1], **how) as job:
    size = min(it.stat().st_size for it in job.run(range(9), map=work).files.iterdir())
print("the size is", "right" if size == 14 else "WRONG", "on host", host)
sys.exit(size != 14)
SCRIPT
}

# HOST NAME
scenario() {
  HOST=$1 PATH=$(dirname "$logstep"):$PATH PYTHONPATH=$here/../../python /usr/bin/python3 -B job.py "$hosts" </dev/null
}
