"""A unit's filters of system calls and address families, loaded as systemd loads them."""

import ctypes
import socket
import subprocess

ALLOW, KILL_PROCESS, NO_SUCH_FAMILY, EQUAL = 0x7FFF0000, 0x80000000, 0x50000 | 97, 4


class Comparison(ctypes.Structure):
    _fields_ = [("argument", ctypes.c_uint), ("how", ctypes.c_int), ("to", ctypes.c_uint64 * 2)]


def calls(name):
    if not name.startswith("@"):
        return {name}
    listed = subprocess.check_output(["systemd-analyze", "syscall-filter", name], text=True)
    words = (line.strip() for line in listed.splitlines()[1:])
    return set().union(*(calls(word) for word in words if word and not word.startswith("#")))


def load_filter(default, rules):
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(seccomp.seccomp_init(ctypes.c_uint32(default)))
    for action, call, first in rules:
        if (number := seccomp.seccomp_syscall_resolve_name(call.encode())) >= 0:
            test = first is not None and ctypes.byref(Comparison(0, EQUAL, (first, 0)))
            rule = ctypes.c_uint32(action), number, int(bool(test)), test or None
            assert not seccomp.seccomp_rule_add_array(context, *rule)
    assert not seccomp.seccomp_load(context)  # It also sets no_new_privs.


def restrict(call_filter, address_families):
    allowed = set().union(*map(calls, ["@default", *call_filter.split()]))
    families = {getattr(socket, name) for name in address_families.split()}
    load_filter(ALLOW, [(NO_SUCH_FAMILY, "socket", f) for f in {*range(64)} - families])
    load_filter(KILL_PROCESS, [(ALLOW, call, None) for call in allowed])
