//! One real thread that runs every simulated thread and task, on a virtual clock.
//!
//! Each is a stackful coroutine, so the engine's blocking code runs unchanged. It gives way
//! whenever it waits for a file, a lock, a channel or the time. At any such point its process can be
//! paused, which sets its threads aside, or killed, which abandons them without unwinding, as
//! `kill -9` does. What runs next is drawn from the seed. When nothing can run, the clock jumps.

#![allow(unsafe_code)]

use std::{
    cell::RefCell,
    collections::BTreeMap,
    mem,
    pin::{Pin, pin},
    ptr,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use corosensei::{Coroutine, CoroutineResult, Yielder, stack::DefaultStack};
use logstep_io::pulse::Pulse;

use crate::{chance, trace};

const STACK_BYTES: usize = 1 << 20;

/// What each turn costs, so that time passes even for code that never waits for it.
const TURN: Duration = Duration::from_micros(2);

/// One turn in this many comes late, as if the thread had lost its core for up to [`PREEMPTION`].
const PREEMPT_ONE_IN: u32 = 64;
const PREEMPTION: Duration = Duration::from_millis(5);

/// Numbers the simulated processes, in the order that they were started.
pub type Pid = usize;

/// What the running thread or task may do.
#[derive(Clone, Copy, Debug, Default)]
pub struct Role {
    /// Whether it is an event loop, or a task of one, and so must not wait for storage.
    pub is_event_loop: bool,
    /// Whether a panic on it would abort a real process.
    pub aborts_on_panic: bool,
}

/// A future that is ready from some time on.
pub struct Timer {
    due: Duration,
    entry: Option<(AlarmKey, Waker)>,
}

#[derive(Default)]
struct Executor {
    now: Duration,
    alarms: BTreeMap<AlarmKey, Alarm>,
    alarms_set: u64,
    strands: Vec<Strand>,
    ready: Vec<usize>,
    running: Option<usize>,
    processes: Vec<Life>,
    spare_stacks: Vec<DefaultStack>,
}

type AlarmKey = (Duration, u64);

enum Alarm {
    Wake(Waker),
    Call(Box<dyn FnOnce()>),
}

enum Life {
    Running,
    /// With the strands that have been woken meanwhile.
    Paused(Vec<usize>),
    Dead,
}

/// A thread, or a task of an event loop.
struct Strand {
    pid: Pid,
    role: Role,
    pulse: Option<Pulse>,
    /// Missing while it runs, and once it has ended.
    body: Option<Body>,
    waker: Waker,
    is_queued: bool,
    yielder: *const Yielder<(), ()>,
}

type Body = Coroutine<(), (), (), DefaultStack>;

struct StrandWaker(usize);

thread_local! {
    // Never dropped, since that would unwind the threads of dead processes.
    static EXECUTOR: &'static RefCell<Executor> = Box::leak(Box::default());
}

/// The time since the simulation began.
pub fn now() -> Duration {
    with(|executor| executor.now)
}

/// The process whose code is running.
pub fn current_pid() -> Pid {
    with(|executor| executor.running().pid)
}

/// The role of the code that is running, unless that is the simulator's own.
pub fn role() -> Option<Role> {
    // A panic asks this too, perhaps in the middle of the executor's own work.
    let executor = EXECUTOR.with(|executor| executor.try_borrow()).ok()?;
    Some(executor.strands[executor.running?].role)
}

/// Changes the running thread's role.
pub fn change_role<T>(change: impl FnOnce(&mut Role) -> T) -> T {
    with(|executor| change(&mut executor.running().role))
}

/// Lets `visit` see or change the running thread's pulse. The simulator's own code has none.
pub fn with_pulse(visit: &mut dyn FnMut(&mut Option<Pulse>)) {
    if role().is_some() {
        with(|executor| visit(&mut executor.running().pulse));
    }
}

/// Makes room for a process, which has no thread yet.
pub fn add_process() -> Pid {
    with(|executor| {
        executor.processes.push(Life::Running);
        executor.processes.len() - 1
    })
}

/// Stops a process from running, until it is resumed.
pub fn pause(pid: Pid) {
    with(|executor| {
        if let life @ Life::Running = &mut executor.processes[pid] {
            *life = Life::Paused(Vec::new());
        }
    });
}

/// Lets a paused process go on.
pub fn resume(pid: Pid) {
    with(|executor| {
        if let Life::Paused(woken) = &mut executor.processes[pid] {
            executor.ready.append(woken);
            executor.processes[pid] = Life::Running;
        }
    });
}

/// Whether a process has been paused.
pub fn is_paused(pid: Pid) -> bool {
    with(|executor| matches!(executor.processes[pid], Life::Paused(_)))
}

/// Never runs a process again. If it is running now, it goes on until it next waits.
pub fn abandon(pid: Pid) {
    with(|executor| executor.processes[pid] = Life::Dead);
}

/// Starts a thread in a process.
pub fn spawn_thread(pid: Pid, role: Role, routine: impl FnOnce() + 'static) {
    let stack = with(|executor| executor.spare_stacks.pop());
    let stack = stack.unwrap_or_else(|| DefaultStack::new(STACK_BYTES).expect("room for a stack"));
    let thread = Coroutine::with_stack(stack, |yielder: &Yielder<(), ()>, ()| {
        with(|executor| executor.running().yielder = yielder);
        routine();
    });
    with(|executor| {
        let id = executor.strands.len();
        let (waker, yielder) = (Arc::new(StrandWaker(id)).into(), ptr::null());
        let body = Some(thread);
        executor.strands.push(Strand {
            pid,
            role,
            pulse: None,
            body,
            waker,
            is_queued: true,
            yielder,
        });
        executor.ready.push(id);
    });
}

/// Runs routines that borrow from the calling thread, each on a thread of its own.
pub fn run_all(routines: Vec<Box<dyn FnOnce() + Send + '_>>) {
    let (pid, role) = with(|executor| (executor.running().pid, executor.running().role));
    let (running, mut ended) = tokio::sync::mpsc::channel::<()>(1);
    for routine in routines {
        // SAFETY: this call returns only once every routine has ended. If the process is killed
        // first, none of its threads runs again, and their stacks are never freed.
        let routine: Box<dyn FnOnce() + Send> = unsafe { mem::transmute(routine) };
        let running = running.clone();
        spawn_thread(pid, Role { is_event_loop: false, ..role }, move || {
            routine();
            drop(running);
        });
    }
    drop(running);
    block_on(ended.recv());
}

/// Has the running thread wait for a future, while the others run.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    let (waker, yielder) =
        with(|executor| (executor.running().waker.clone(), executor.running().yielder));
    let mut future = pin!(future);
    loop {
        if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
            return output;
        }
        // SAFETY: the yielder lies on the stack of the running coroutine, which is this one.
        unsafe { &*yielder }.suspend(());
    }
}

/// Has the running thread wait for some time.
pub fn sleep(time: Duration) {
    block_on(Timer::after(time));
}

/// Calls something after a delay, outside any process.
pub fn after(delay: Duration, call: impl FnOnce() + 'static) {
    with(|executor| executor.set_alarm(executor.now + delay, Alarm::Call(Box::new(call))));
}

/// Runs the simulation until `done`, which is asked whenever the clock is about to jump. Gives
/// false if `limit` passes first.
pub fn run_until(limit: Duration, mut done: impl FnMut() -> bool) -> bool {
    let end = now() + limit;
    loop {
        while let Some(alarm) = with(Executor::take_due_alarm) {
            match alarm {
                Alarm::Wake(waker) => waker.wake(),
                Alarm::Call(call) => call(),
            }
        }
        if let Some((id, body)) = with(Executor::choose_strand) {
            give_turn(id, body);
        } else if done() {
            return true;
        } else {
            with(|executor| executor.jump(end));
        }
        if now() >= end {
            return done();
        }
    }
}

impl Timer {
    /// Ready at a time since the simulation began.
    pub fn at(due: Duration) -> Self {
        Self { due, entry: None }
    }

    /// Ready after a delay.
    pub fn after(delay: Duration) -> Self {
        Self::at(now() + delay)
    }
}

impl Future for Timer {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        with(|executor| {
            if executor.now >= self.due {
                return Poll::Ready(());
            }
            if self.entry.as_ref().is_none_or(|(_, waker)| !waker.will_wake(cx.waker())) {
                let key = executor.set_alarm(self.due, Alarm::Wake(cx.waker().clone()));
                if let Some((old, _)) = self.entry.replace((key, cx.waker().clone())) {
                    executor.alarms.remove(&old);
                }
            }
            Poll::Pending
        })
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        if let Some((key, _)) = &self.entry {
            with(|executor| executor.alarms.remove(key));
        }
    }
}

impl Executor {
    fn running(&mut self) -> &mut Strand {
        &mut self.strands[self.running.expect("only a simulated process can do this")]
    }

    fn set_alarm(&mut self, due: Duration, alarm: Alarm) -> AlarmKey {
        self.alarms_set += 1;
        self.alarms.insert((due, self.alarms_set), alarm);
        (due, self.alarms_set)
    }

    fn take_due_alarm(&mut self) -> Option<Alarm> {
        self.alarms.first_entry().filter(|first| first.key().0 <= self.now).map(|it| it.remove())
    }

    fn jump(&mut self, limit: Duration) {
        if self.ready.is_empty() {
            let next = self.alarms.first_key_value().map_or(limit, |((due, _), _)| *due);
            self.now = next.min(limit).max(self.now);
        }
    }

    fn choose_strand(&mut self) -> Option<(usize, Body)> {
        while !self.ready.is_empty() {
            let id = self.ready.swap_remove(chance::index(self.ready.len()));
            let strand = &mut self.strands[id];
            match &mut self.processes[strand.pid] {
                Life::Dead => continue,
                Life::Paused(woken) => {
                    woken.push(id);
                    continue;
                }
                Life::Running => strand.is_queued = false,
            }
            if chance::one_in(PREEMPT_ONE_IN) {
                let alarm = Alarm::Wake(strand.waker.clone());
                self.set_alarm(self.now + chance::up_to(PREEMPTION), alarm);
            } else if let Some(body) = strand.body.take() {
                (self.running, self.now) = (Some(id), self.now + TURN);
                trace::mix(id as u64 ^ (self.now.as_nanos() as u64) << 16);
                return Some((id, body));
            }
        }
        None
    }
}

impl Wake for StrandWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        with(|executor| {
            if !mem::replace(&mut executor.strands[self.0].is_queued, true) {
                executor.ready.push(self.0);
            }
        });
    }
}

fn give_turn(id: usize, mut body: Body) {
    let outcome = body.resume(());
    with(|executor| {
        executor.running = None;
        match outcome {
            CoroutineResult::Yield(()) => executor.strands[id].body = Some(body),
            CoroutineResult::Return(()) => executor.spare_stacks.push(body.into_stack()),
        }
    });
}

/// No simulated code may run inside `use_it`.
fn with<T>(use_it: impl FnOnce(&mut Executor) -> T) -> T {
    EXECUTOR.with(|executor| use_it(&mut executor.borrow_mut()))
}
