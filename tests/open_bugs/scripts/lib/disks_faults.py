"""Disk faults for the cases of `disks`: a preloaded library that fails calls on one node's files, and loop mounts."""

import atexit
import fcntl
import os
import struct
import subprocess
import sys
import time

import nodes

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
/* Each line of $DISKS_RULES is: calls, part of the path, errno (or minus a delay in ms), percent, once. */
static int fails(const char *call, const char *path) {
  const char *root = getenv("DISKS_ROOT"), *rules = getenv("DISKS_RULES");
  if (!root || strncmp(path, root, strlen(root)) || path[strlen(root)] == '.') return 0;
  int saved = errno; char text[2048], calls[200], part[300], *rest; int error, percent, once;
  int fd = syscall(SYS_openat, AT_FDCWD, rules, O_RDONLY);
  if (fd < 0) { errno = saved; return 0; }
  long n = syscall(SYS_read, fd, text, sizeof text - 1); close(fd); text[n > 0 ? n : 0] = 0;
  for (char *line = strtok_r(text, "\n", &rest); line; line = strtok_r(0, "\n", &rest)) {
    struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now);
    if (sscanf(line, "%s %s %d %d %d", calls, part, &error, &percent, &once) != 5 || !strstr(calls, call) || !strstr(path, part)
        || (now.tv_nsec / 37) % 100 >= percent || (once && syscall(SYS_unlinkat, AT_FDCWD, rules, 0))) continue;
    if (error < 0) { usleep(-error * 1000); continue; }
    errno = error; return 1;
  }
  errno = saved; return 0;
}
static int fails_fd(const char *call, int fd) {
  struct stat s; char link[40], path[600];
  if (fstat(fd, &s) || !(S_ISREG(s.st_mode) || S_ISDIR(s.st_mode))) return 0;
  sprintf(link, "/proc/self/fd/%d", fd); long n = readlink(link, path, sizeof path - 1); path[n > 0 ? n : 0] = 0;
  return fails(call, path);
}
#define REAL(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))
ssize_t write(int fd, const void *b, size_t n) {
  if (!fails_fd("write", fd)) return syscall(SYS_write, fd, b, n);
  int e = errno; if (e != EROFS) syscall(SYS_write, fd, b, n / 2); errno = e; return -1;
}
ssize_t pread64(int fd, void *b, size_t n, off64_t o) { return fails_fd("pread", fd) ? -1 : syscall(SYS_pread64, fd, b, n, o); }
int fdatasync(int fd) { return fails_fd("datasync", fd) ? -1 : syscall(SYS_fdatasync, fd); }
int fsync(int fd) { return fails_fd("dirsync", fd) ? -1 : syscall(SYS_fsync, fd); }
int ftruncate64(int fd, off64_t n) { return fails_fd("truncate", fd) ? -1 : syscall(SYS_ftruncate, fd, n); }
int rename(const char *a, const char *b) { return fails("rename", a) ? -1 : REAL(rename)(a, b); }
int unlink(const char *a) { return !access(a, F_OK) && fails("unlink", a) ? -1 : REAL(unlink)(a); }
int mkdir(const char *a, mode_t m) { return fails("mkdir", a) ? -1 : REAL(mkdir)(a, m); }
int open64(const char *a, int flags, ...) {
  va_list v; va_start(v, flags); int mode = va_arg(v, int); va_end(v);
  return fails(flags & O_CREAT ? "create" : "open", a) ? -1 : syscall(SYS_openat, AT_FDCWD, a, flags, mode);
}
"""
WRITES = "write,datasync,dirsync,truncate,rename,unlink,mkdir,create"


def give_up(why):
    print("set-up failed:", why)
    sys.exit(2)


def sh(*words):
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
    if done.returncode:
        give_up(f"{words}: {done.stderr}")
    return done.stdout


def preload(cluster, chosen=None):
    """Makes the nodes start with the library. It does nothing until `fail` is called."""
    library = f"{cluster.folder}/faults.so"
    open(f"{cluster.folder}/faults.c", "w").write(SOURCE)
    sh("cc", "-O1", "-shared", "-fPIC", "-o", library, f"{cluster.folder}/faults.c", "-ldl")
    for node in chosen or cluster.nodes:

        def start(node=node):
            with open(node.log, "a") as log:
                node.child = subprocess.Popen(
                    [
                        nodes.BIN,
                        "node",
                        "--role",
                        node.role,
                        "--data",
                        node.data,
                        "--listen",
                        node.address,
                        "--join",
                        node.join,
                        *["--http", node.http] * bool(node.http),
                        *node.extra,
                    ],
                    stdout=log,
                    stderr=log,
                    env={
                        **os.environ,
                        "LD_PRELOAD": library,
                        "DISKS_ROOT": node.data,
                        "DISKS_RULES": node.log + ".rules",
                    },
                )

        node.start = start


def fail(node, calls, error, part="/", percent=100, once=False):
    with open(node.log + ".new", "w") as rules:
        rules.write(f"{calls} {part} {error} {percent} {int(once)}\n")
    os.rename(node.log + ".new", node.log + ".rules")


def is_armed(node):
    return os.path.exists(node.log + ".rules")


def heal(node):
    if is_armed(node):
        os.unlink(node.log + ".rules")


class Volume:
    """A file system of the node's own, on a loop device. It needs root."""

    def __init__(self, node, size="600M", kind="ext4", options="loop", image=None, inodes=None):
        self.node, self.image, self.path, self.options = (
            node,
            image or node.data + ".img",
            node.data + ".mnt",
            options,
        )
        os.mkdir(self.path)
        if not image:
            sh("truncate", "-s", size, self.image)
            sh(f"mkfs.{kind}", "-q", *["-m0"] * (kind == "ext4"), *["-N", inodes] * bool(inodes), self.image)
        self.mount()
        node.data, node.volume = self.path + "/data", self
        atexit.register(self.close)

    def mount(self):
        sh("mount", "-o", self.options, self.image, self.path)

    def unmount(self):
        for _ in range(50):
            if (
                f" {self.path} " not in open("/proc/mounts").read()
                or not subprocess.run(["umount", self.path], capture_output=True).returncode
            ):
                return
            time.sleep(0.1)

    def freeze(self):
        assert os.path.ismount(self.path)
        sh("fsfreeze", "-f", self.path)

    def thaw(self):
        if os.path.ismount(self.path):
            subprocess.run(["fsfreeze", "-u", self.path], capture_output=True)

    def cut_power(self):
        """FS_IOC_SHUTDOWN without flushing the journal: what was not synced is dropped."""
        assert os.path.ismount(self.path)
        fd = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))
        os.close(fd)

    def fill(self):
        assert os.path.ismount(self.path)
        fd = os.open(self.path + "/other", os.O_WRONLY | os.O_CREAT)
        step, end = 64 << 20, os.fstat(fd).st_size
        while step >= 1024:
            try:
                os.posix_fallocate(fd, end, step)
                end += step
            except OSError:
                step //= 2
        os.fsync(fd)
        os.close(fd)

    def free(self):
        os.unlink(self.path + "/other")

    def close(self):
        self.thaw()
        self.node.kill()
        self.unmount()


def states(cluster):
    cluster.call("GET", "/readyz")  # An idle connection may have been closed.
    code, status = cluster.call("GET", "/v1/status")
    names = {node.address: node.name for node in cluster.nodes}
    return {names.get(n["address"], n["address"]): n for n in status["nodes"]} if code == 200 else {}


def metrics(cluster):
    lines = cluster.call("GET", "/metrics")[1].splitlines()
    return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in lines if line[:1] == "t"}


def files_with(folder, needle):
    found = []
    for base, _, names in os.walk(folder):
        for name in names:
            try:
                if name != "reserve" and needle in open(f"{base}/{name}", "rb").read():
                    found.append(os.path.relpath(f"{base}/{name}", folder))
            except OSError:
                pass
    return found
