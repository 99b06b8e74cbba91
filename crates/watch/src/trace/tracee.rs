//! One traced thread, through `ptrace` and `/proc`.
//!
//! A thread can be killed at any moment, even while it is stopped. Requests then fail, and its end is
//! reported next. So most failures here are dropped.

#![allow(unsafe_code)]

use std::{
    ffi::CStr,
    fs, io,
    mem::{self, MaybeUninit},
    ops::Range,
    os::unix::process::ExitStatusExt,
    path::{Path, PathBuf},
    process::ExitStatus,
};

use libc::{c_int, c_uint, sock_filter, user_regs_struct};
use logstep_io::process::Exit;

/// Stands for a descriptor of a process's root folder.
pub const ROOT: i32 = i32::MIN;

/// What the filter says of a call of 32-bit code. The kernel itself says 1 or 2 at a call's edges.
pub const FOREIGN_CALL: u16 = 32;

const PAGE_BYTES: u64 = 4096;
/// The segment of 64-bit code.
const USER_CS: u64 = 0x33;
const SYSCALL_INSTRUCTION_BYTES: u64 = 2;
/// A function may use so much below its stack pointer.
const RED_ZONE_BYTES: u64 = 128;

/// Without this flag, older kernels also slow the process down against Spectre.
const FILTER_FLAGS: u64 = libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;

const BASIC_OPTIONS: c_int = libc::PTRACE_O_TRACESYSGOOD | libc::PTRACE_O_TRACESECCOMP;
const ALL_OPTIONS: c_int = BASIC_OPTIONS
    | libc::PTRACE_O_EXITKILL
    | libc::PTRACE_O_TRACEFORK
    | libc::PTRACE_O_TRACEVFORK
    | libc::PTRACE_O_TRACECLONE
    | libc::PTRACE_O_TRACEEXEC;

/// A thread's id.
#[derive(Clone, Copy)]
pub struct Tracee(pub i32);

/// Why a thread has stopped.
pub enum Stop {
    Ended(ExitStatus),
    /// The filter has stopped it before a system call.
    Call,
    /// It is about to get this signal.
    Signal(i32),
    /// Its process has been stopped, as by SIGSTOP.
    JobControl,
    Started {
        child: i32,
        may_be_thread: bool,
    },
    /// Its process runs a new program, started `by` one of its threads.
    Executed {
        by: i32,
    },
    /// It is at the start or the end of a call, and was told to stop there.
    Edge,
    /// It is new, or has been interrupted or woken.
    Other,
}

/// The registers that a thread is to have as a call ends that has taken the place of its own.
pub struct Answer {
    registers: user_regs_struct,
    result: Outcome,
}

enum Outcome {
    OfSubstitute,
    /// An error of the substitute stands.
    UnlessFailed(u64),
    /// The thread makes its own call again.
    Repeated,
}

/// What a thread has to report.
pub enum Pending {
    Stop,
    End(Exit),
    /// It has dumped its core, or there is no thread.
    Other,
}

impl Tracee {
    /// Stands for any thread that the calling one traces.
    pub const ANY: Self = Self(-1);

    /// Waits for it, unless it has gone.
    pub fn next_stop(self) -> Option<(Self, Stop)> {
        let (tracee, status) = self.wait().ok()?;
        Some((tracee, tracee.stop_of(status)))
    }

    /// Waits for the thread that stops next, and leaves that stop to be taken. If it has exited, this
    /// also gives its status, of which its parent cannot have learnt yet.
    pub fn peek() -> (Self, Pending) {
        let flags = libc::WEXITED | libc::WNOWAIT | libc::__WALL | libc::__WNOTHREAD;
        // SAFETY: `siginfo_t` holds only numbers, and the call writes only to it.
        unsafe {
            let mut info = mem::zeroed::<libc::siginfo_t>();
            while checked(libc::waitid(libc::P_ALL, 0, &mut info, flags).into())
                .is_err_and(|it| it.kind() == io::ErrorKind::Interrupted)
            {}
            let next = Some(info.si_pid()).filter(|&it| it > 0).map_or(Self::ANY, Self);
            match info.si_code {
                libc::CLD_EXITED => (next, Pending::End(Exit::Status(info.si_status()))),
                libc::CLD_KILLED => (next, Pending::End(Exit::Signal(info.si_status()))),
                libc::CLD_TRAPPED | libc::CLD_STOPPED => (next, Pending::Stop),
                _ => (next, Pending::Other),
            }
        }
    }

    /// Takes a stop that is [pending](Self::peek). It gives nothing if the thread has been killed since, and leaves
    /// that to be seen by the next look.
    pub fn take_stop(self) -> Option<Stop> {
        let flags = libc::WSTOPPED | libc::WNOHANG | libc::__WALL | libc::__WNOTHREAD;
        // SAFETY: as above.
        let (id, code) = unsafe {
            let mut info = mem::zeroed::<libc::siginfo_t>();
            libc::waitid(libc::P_PID, self.0 as libc::id_t, &mut info, flags);
            (info.si_pid(), info.si_status())
        };
        (id == self.0).then(|| self.stop_of(libc::W_STOPCODE(code)))
    }

    /// Starts to trace a process, and has it install a seccomp filter.
    pub fn seize(self, filter: &[sock_filter]) -> io::Result<()> {
        self.request(libc::PTRACE_SEIZE, 0, BASIC_OPTIONS as u64)?;
        let installed = self.step_to_next_call().and_then(|()| self.install(filter));
        match installed {
            Ok(()) => self.resume(0),
            Err(_) => self.release(),
        }
        installed
    }

    fn step_to_next_call(self) -> io::Result<()> {
        loop {
            self.request(libc::PTRACE_INTERRUPT, 0, 0)?;
            match self.stop_of(self.wait()?.1) {
                // Only between calls is it sure that the next edge is the start of one.
                Stop::Call => self.resume(0),
                Stop::Signal(signal) => return self.step(signal),
                _ => return self.step(0),
            }
        }
    }

    /// Runs it to the next start or end of a call.
    fn step(self, mut signal: i32) -> io::Result<()> {
        loop {
            self.request(libc::PTRACE_SYSCALL, 0, signal as u64)?;
            let (_, status) = self.wait()?;
            signal = match self.stop_of(status) {
                Stop::Edge => return Ok(()),
                Stop::Signal(signal) => signal,
                _ => 0,
            };
        }
    }

    /// For a thread at the start of a call. Leaves it about to make that call again.
    ///
    /// A child could install the filter before it runs its program. But only `fork` lets it, and that
    /// takes a node with gigabytes of memory longer than a small task.
    fn install(self, filter: &[sock_filter]) -> io::Result<()> {
        let own = self.registers()?;
        let address = self.put_on_stack(filter, &own)?;
        let no_new_rights = [libc::PR_SET_NO_NEW_PRIVS as u64, 1, 0];
        let filtered = [libc::SECCOMP_SET_MODE_FILTER.into(), FILTER_FLAGS, address];
        let unprivileged = self.call_instead(own, libc::SYS_prctl, no_new_rights);
        unprivileged.and_then(|()| self.step(0))?;
        self.call_instead(own, libc::SYS_seccomp, filtered)?;
        self.request(libc::PTRACE_SETOPTIONS, 0, ALL_OPTIONS as u64)
    }

    /// For a thread that is about to make a call. Has it give all its process's threads a further filter instead, and then
    /// make its own call again.
    pub fn install_first(self, filter: &[sock_filter]) -> io::Result<Answer> {
        let own = self.registers()?;
        self.set_registers(&user_regs_struct {
            orig_rax: libc::SYS_seccomp.cast_unsigned(),
            rdi: libc::SECCOMP_SET_MODE_FILTER.into(),
            rsi: FILTER_FLAGS | libc::SECCOMP_FILTER_FLAG_TSYNC,
            rdx: self.put_on_stack(filter, &own)?,
            ..own
        })?;
        let registers = user_regs_struct { rip: own.rip - SYSCALL_INSTRUCTION_BYTES, ..own };
        Ok(Answer { registers, result: Outcome::Repeated })
    }

    /// Gives the address of its `sock_fprog`, which the filter itself follows.
    fn put_on_stack(self, filter: &[sock_filter], own: &user_regs_struct) -> io::Result<u64> {
        let address = (own.rsp - RED_ZONE_BYTES - 16 - mem::size_of_val(filter) as u64) & !15;
        let instructions = filter.iter().map(|it| {
            u64::from(it.code)
                | u64::from(it.jt) << 16
                | u64::from(it.jf) << 24
                | u64::from(it.k) << 32
        });
        let words = [filter.len() as u64, address + 16].into_iter().chain(instructions);
        self.write(address, &Vec::from_iter(words)).map(|()| address)
    }

    /// Makes another call in place of the one that is starting, and then winds the thread back.
    fn call_instead(
        self,
        own: user_regs_struct,
        number: i64,
        arguments: [u64; 3],
    ) -> io::Result<()> {
        let ([rdi, rsi, rdx], orig_rax) = (arguments, number.cast_unsigned());
        self.set_registers(&user_regs_struct { orig_rax, rdi, rsi, rdx, r10: 0, r8: 0, ..own })?;
        self.step(0)?;
        let result = self.registers()?.rax.cast_signed();
        let rip = own.rip - SYSCALL_INSTRUCTION_BYTES;
        self.set_registers(&user_regs_struct { rip, rax: own.orig_rax, ..own })?;
        if result < 0 { Err(io::Error::from_raw_os_error(-result as i32)) } else { Ok(()) }
    }

    /// Lets it go on, with a signal unless that is 0.
    pub fn resume(self, signal: i32) {
        _ = self.request(libc::PTRACE_CONT, 0, signal as u64);
    }

    /// Leaves it stopped until it gets SIGCONT.
    pub fn stay_stopped(self) {
        _ = self.request(libc::PTRACE_LISTEN, 0, 0);
    }

    pub fn release(self) {
        _ = self.request(libc::PTRACE_DETACH, 0, 0);
    }

    /// The call that it is about to make, or has made. One of 32-bit code has no number.
    pub fn call(self) -> Option<(Option<i64>, [u64; 5])> {
        let it = self.registers().ok()?;
        let is_native = it.cs == USER_CS && self.event_message() != i32::from(FOREIGN_CALL);
        Some((
            is_native.then_some(it.orig_rax.cast_signed()),
            [it.rdi, it.rsi, it.rdx, it.r10, it.r8],
        ))
    }

    /// For a thread that is about to get a signal. The descriptor that it has just tried to write to, if
    /// it is returning from such a call.
    pub fn written_descriptor(self) -> Option<i32> {
        let it = self.registers().ok()?;
        let descriptor = match it.orig_rax.cast_signed() {
            libc::SYS_write | libc::SYS_writev | libc::SYS_pwritev2 => it.rdi,
            libc::SYS_sendto | libc::SYS_sendmsg | libc::SYS_sendmmsg => it.rdi,
            libc::SYS_sendfile | libc::SYS_vmsplice => it.rdi,
            libc::SYS_tee => it.rsi,
            libc::SYS_splice => it.rdx,
            _ => return None,
        };
        Some(descriptor as i32)
    }

    /// Has the call that it is about to make fail, with nothing done.
    pub fn fail_call(self, errno: i32) {
        let rax = i64::from(-errno).cast_unsigned();
        let skip = |own| self.set_registers(&user_regs_struct { orig_rax: u64::MAX, rax, ..own });
        _ = self.registers().and_then(skip);
    }

    /// For a thread that is about to open a file for reading. Has it open the one at an absolute `path`.
    /// The C library's `open` has no further use for the registers that this changes.
    pub fn open_instead(self, path: &str) -> io::Result<()> {
        let own = self.registers()?;
        let mut name = path.as_bytes().to_vec();
        name.resize((name.len() + 1).next_multiple_of(8), 0);
        let address = own.rsp - RED_ZONE_BYTES - name.len() as u64;
        let words = name.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        self.write(address, &Vec::from_iter(words))?;
        let (orig_rax, rdx) = (libc::SYS_openat.cast_unsigned(), libc::O_RDONLY as u64);
        self.set_registers(&user_regs_struct { orig_rax, rsi: address, rdx, ..own })
    }

    /// The same for any opening. It gets a new file in memory instead, which has no name.
    pub fn open_scratch_instead(self) -> io::Result<()> {
        let own = self.registers()?;
        let (orig_rax, rdi) =
            (libc::SYS_memfd_create.cast_unsigned(), own.rsp - RED_ZONE_BYTES - 8);
        self.write(rdi, &[0])?;
        self.set_registers(&user_regs_struct { orig_rax, rdi, rsi: 0, ..own })
    }

    /// For a thread that is about to read from a descriptor. Has it move that to a `position` instead, and stop at the
    /// end of the call if it is [told to](Self::resume_to_edge). Its answer is to be this `result`.
    pub fn seek_instead(self, position: u64, result: u64) -> io::Result<Answer> {
        let own = self.registers()?;
        let (orig_rax, rdx) = (libc::SYS_lseek.cast_unsigned(), libc::SEEK_SET as u64);
        self.set_registers(&user_regs_struct { orig_rax, rsi: position, rdx, ..own })?;
        Ok(Answer { registers: own, result: Outcome::UnlessFailed(result) })
    }

    /// The same for one that is about to look at the name with some `address`. Has it look at an absolute `path`.
    pub fn look_instead(self, address: u64, path: &CStr) -> io::Result<Answer> {
        let (own, path) = (self.registers()?, path.to_bytes_with_nul());
        let other = own.rsp - RED_ZONE_BYTES - path.len() as u64;
        self.write_bytes(other, path)?;
        let [rdi, rsi] = [own.rdi, own.rsi].map(|it| if it == address { other } else { it });
        self.set_registers(&user_regs_struct { rdi, rsi, ..own })?;
        Ok(Answer { registers: own, result: Outcome::OfSubstitute })
    }

    /// The same as [`resume`](Self::resume), but it also stops at the next start or end of a call.
    pub fn resume_to_edge(self, signal: i32) {
        _ = self.request(libc::PTRACE_SYSCALL, 0, signal as u64);
    }

    /// For a thread at an edge of a call. It gives nothing at the start.
    ///
    /// Before Linux 4.8, a call's start comes after its stop by a filter.
    pub fn result(self) -> Option<i64> {
        Some(self.registers().ok()?.rax.cast_signed()).filter(|&it| it != -i64::from(libc::ENOSYS))
    }

    /// At the end of a substitute, which has had this `own` result.
    pub fn give(self, Answer { registers, result }: Answer, own: i64) {
        let rax = match result {
            Outcome::UnlessFailed(result) if own >= 0 => result,
            Outcome::Repeated => registers.orig_rax,
            _ => own.cast_unsigned(),
        };
        _ = self.set_registers(&user_regs_struct { rax, ..registers });
    }

    /// How the signal that it is about to get was sent, and by which process if by one.
    pub fn signal_source(self) -> Option<(i32, i32)> {
        let mut info = MaybeUninit::<libc::siginfo_t>::zeroed();
        self.request(libc::PTRACE_GETSIGINFO, 0, info.as_mut_ptr() as u64).ok()?;
        // SAFETY: the kernel has filled it in, and any bytes make a process id.
        Some(unsafe { (info.assume_init().si_code, info.assume_init().si_pid()) })
    }

    /// The string at an address, up to the longest that a path can be.
    pub fn read_string(self, mut address: u64) -> io::Result<Vec<u8>> {
        let (mut string, mut buffer) = (Vec::new(), [0; 512]);
        while string.len() < libc::PATH_MAX as usize {
            // The next page may not exist.
            let bytes = (PAGE_BYTES - address % PAGE_BYTES).min(buffer.len() as u64);
            let piece = &mut buffer[..bytes as usize];
            self.read(address, piece)?;
            let end = piece.iter().position(|&byte| byte == 0);
            string.extend_from_slice(&piece[..end.unwrap_or(piece.len())]);
            if end.is_some() {
                break;
            }
            address += bytes;
        }
        Ok(string)
    }

    pub fn read(self, address: u64, bytes: &mut [u8]) -> io::Result<()> {
        let here = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
        let there = libc::iovec { iov_base: address as _, iov_len: bytes.len() };
        // SAFETY: it writes only to `bytes`.
        checked(unsafe { libc::process_vm_readv(self.0, &here, 1, &there, 1, 0) } as i64)
    }

    fn write(self, address: u64, words: &[u64]) -> io::Result<()> {
        self.write_bytes(address, &Vec::from_iter(words.iter().flat_map(|it| it.to_le_bytes())))
    }

    pub fn write_bytes(self, address: u64, bytes: &[u8]) -> io::Result<()> {
        let here = libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
        let there = libc::iovec { iov_base: address as _, iov_len: bytes.len() };
        // SAFETY: it only reads `bytes`.
        checked(unsafe { libc::process_vm_writev(self.0, &here, 1, &there, 1, 0) } as i64)
    }

    /// One of its entries in `/proc`.
    pub fn entry(self, name: &str) -> PathBuf {
        format!("/proc/{}/{name}", self.0).into()
    }

    /// The path of one of its open files, of its working folder for `AT_FDCWD`, or of its [`ROOT`].
    pub fn file(self, descriptor: i32) -> Option<PathBuf> {
        let name = match descriptor {
            libc::AT_FDCWD => "cwd",
            ROOT => "root",
            _ => &format!("fd/{descriptor}"),
        };
        fs::read_link(self.entry(name)).ok().filter(|path| path.is_absolute())
    }

    /// Whether it has this descriptor open for appending, as to a log.
    pub fn appends_to(self, descriptor: &std::ffi::OsStr) -> bool {
        let info = fs::read_to_string(self.entry("fdinfo").join(descriptor)).unwrap_or_default();
        let flags = info.lines().find_map(|line| line.strip_prefix("flags:"));
        let flags = flags.and_then(|it| c_int::from_str_radix(it.trim(), 8).ok());
        flags.is_some_and(|flags| flags & libc::O_APPEND != 0)
    }

    /// The addresses at which it has code, in ascending order.
    pub fn code(self) -> io::Result<Vec<Range<u64>>> {
        let range_of = |line: &str| {
            let (range, rights) = line.split_once(' ')?;
            let (start, end) = range.split_once('-').filter(|_| rights.get(2..3) == Some("x"))?;
            Some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
        };
        let maps = fs::read(self.entry("maps"))?;
        Ok(String::from_utf8_lossy(&maps).lines().filter_map(range_of).collect())
    }

    /// The file that it runs.
    pub fn program(self) -> Option<PathBuf> {
        fs::read_link(self.entry("exe")).ok()
    }

    /// The start of the name that its program was run by.
    pub fn name(self) -> String {
        String::from_utf8_lossy(fs::read(self.entry("comm")).unwrap_or_default().trim_ascii())
            .into()
    }

    /// The id of its process, and of that one's parent.
    pub fn process_and_parent(self) -> (i32, i32) {
        let status = self.entry("status");
        (number_in(&status, "Tgid:").unwrap_or(self.0), number_in(&status, "PPid:").unwrap_or(0))
    }

    /// Whether a signal does nothing to it, as SIGHUP under `nohup`. A tracer is told even of those.
    pub fn ignores(self, signal: i32) -> bool {
        let mask = field_in(&self.entry("status"), "SigIgn:");
        let mask = mask.and_then(|it| u64::from_str_radix(&it, 16).ok());
        mask.is_some_and(|mask| mask >> (signal - 1) & 1 == 1)
    }

    /// Its process group. That is 0 if the group's leader is outside the watcher's namespace.
    pub fn group(self) -> Option<i32> {
        // SAFETY: it takes and gives only numbers.
        Some(unsafe { libc::getpgid(self.0) }).filter(|&group| group >= 0)
    }

    /// Whether it is in another namespace than the watcher, of a kind such as `pid`.
    pub fn has_own(self, namespace: &str) -> io::Result<bool> {
        let name = format!("ns/{namespace}");
        let theirs = fs::read_link(self.entry(&name))?;
        Ok(theirs != fs::read_link(Path::new("/proc/thread-self").join(name))?)
    }

    fn stop_of(self, status: c_int) -> Stop {
        if !libc::WIFSTOPPED(status) {
            return Stop::Ended(ExitStatus::from_raw(status));
        }
        match (status >> 16, libc::WSTOPSIG(status)) {
            (0, signal) if signal & 0x80 == 0 => Stop::Signal(signal),
            (0, _) => Stop::Edge,
            (libc::PTRACE_EVENT_SECCOMP, _) => Stop::Call,
            (libc::PTRACE_EVENT_STOP, signal) if signal != libc::SIGTRAP => Stop::JobControl,
            (libc::PTRACE_EVENT_EXEC, _) => match self.event_message() {
                0 => Stop::Other,
                by => Stop::Executed { by },
            },
            (event @ libc::PTRACE_EVENT_FORK..=libc::PTRACE_EVENT_CLONE, _) => {
                match self.event_message() {
                    0 => Stop::Other,
                    child => {
                        Stop::Started { child, may_be_thread: event == libc::PTRACE_EVENT_CLONE }
                    }
                }
            }
            _ => Stop::Other,
        }
    }

    fn event_message(self) -> i32 {
        let mut message = 0u64;
        _ = self.request(libc::PTRACE_GETEVENTMSG, 0, &raw mut message as u64);
        message as i32
    }

    fn registers(self) -> io::Result<user_regs_struct> {
        let mut registers = MaybeUninit::<user_regs_struct>::zeroed();
        self.request(libc::PTRACE_GETREGS, 0, registers.as_mut_ptr() as u64)?;
        // SAFETY: it holds only integers.
        Ok(unsafe { registers.assume_init() })
    }

    fn set_registers(self, registers: &user_regs_struct) -> io::Result<()> {
        self.request(libc::PTRACE_SETREGS, 0, &raw const *registers as u64)
    }

    fn request(self, request: c_uint, address: u64, data: u64) -> io::Result<()> {
        // SAFETY: where a request takes `data` for a pointer, its caller in this file gives one to a
        // live value of the right type.
        checked(unsafe { libc::ptrace(request as _, self.0, address, data) })
    }

    fn wait(self) -> io::Result<(Self, c_int)> {
        let mut status = 0;
        loop {
            // SAFETY: it writes only to `status`.
            let id =
                unsafe { libc::waitpid(self.0, &mut status, libc::__WALL | libc::__WNOTHREAD) };
            match checked(id.into()) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                waited => return waited.map(|()| (Self(id), status)),
            }
        }
    }
}

/// The number after a label, in a file of `/proc`.
pub fn number_in(file: &Path, label: &str) -> Option<i32> {
    field_in(file, label)?.parse().ok()
}

fn field_in(file: &Path, label: &str) -> Option<String> {
    let text = fs::read(file).ok()?;
    String::from_utf8_lossy(&text)
        .lines()
        .find_map(|it| Some(it.strip_prefix(label)?.trim().into()))
}

fn checked(result: i64) -> io::Result<()> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
