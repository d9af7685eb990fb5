"""Gives each node a wall clock of its own, which a script can step while the node runs. Monotonic clocks are left alone, as a real step leaves them."""

import os
import shutil
import struct
import subprocess
import time

from lab.outcome import broken

HOUR = 3600
_SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *offset; static int (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void start(void) {
    int f = open(getenv("CLOCK_OFFSET"), O_RDONLY); offset = mmap(0, 8, PROT_READ, MAP_SHARED, f, 0); close(f); real = dlsym(RTLD_NEXT, "clock_gettime");
}
int clock_gettime(clockid_t id, struct timespec *t) {
    int r = real ? real(id, t) : syscall(SYS_clock_gettime, id, t);
    if (!r && offset && (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE)) t->tv_sec += *offset;
    return r;
}
"""


class Clocks:
    """Restarts the nodes, one at a time, with their clocks `seconds` off. Needs `cc`."""

    def __init__(self, cluster, nodes, seconds=0):
        if not shutil.which("cc"):
            broken("this needs a C compiler: apt-get install gcc")
        self.C, library = cluster, cluster.root + "/clock.so"
        if not os.path.exists(library):
            subprocess.run(
                ["cc", "-shared", "-fPIC", "-O1", "-xc", "-", "-o", library, "-ldl"],
                input=_SHIM.encode(),
                check=True,
            )
        for n in nodes:
            self.set(n, seconds)
            cluster.nodes[n]["command"][:0] = [
                "env",
                f"LD_PRELOAD={library}",
                f"CLOCK_OFFSET={cluster.root}/clock-{n}",
            ]
            cluster.kill(n)
            cluster.start(n)
            time.sleep(0.5)
            if cluster.wait_healthy(40):
                broken("the cluster is not healthy after a restart")
        time.sleep(2)  # they have read the cluster's time

    def set(self, node, seconds):
        f = os.open(f"{self.C.root}/clock-{node}", os.O_WRONLY | os.O_CREAT)
        os.pwrite(f, struct.pack("q", seconds), 0)
        os.close(f)
