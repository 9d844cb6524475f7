"""`python confined.py UNIT FOLDER` runs a unit's command as systemd would, which CI cannot start.

FOLDER stands for the root of the unit's own paths. This must be root in a mount namespace of its
own. A setting that is not known here is an error, so that none is left out unseen.
"""

import grp
import os
import pwd
import resource
import shlex
import subprocess
import sys
from pathlib import Path
from string import Template

from system_calls import restrict

import wakemap

DEVICES = "null", "zero", "full", "random", "urandom"
NO_RESTRICTION = {"Type", "Restart", "RestartSec", "StateDirectoryMode"}


def mount(*arguments, keep=()):
    subprocess.run(["mount", "--no-canonicalize", *map(str, arguments)], check=True, pass_fds=keep)


def hide(folders, visible):
    """Empties them, but for the program and its own files, which a craft has elsewhere."""
    kept = {Path(path): os.open(path, os.O_PATH) for path in sorted(map(str, visible))}
    for folder in filter(os.path.isdir, folders):
        mount("-t", "tmpfs", "tmpfs", folder)
    for path, descriptor in kept.items():
        path.parent.mkdir(0o755, parents=True, exist_ok=True)
        if not path.exists():
            path.touch() if path.name in DEVICES else path.mkdir()
        mount("--bind", f"/proc/self/fd/{descriptor}", path, keep=[descriptor])


def protect_system(writable):
    for point in {line.split()[1] for line in Path("/proc/mounts").read_text().splitlines()}:
        if point not in writable and not point.startswith(("/proc", "/sys", "/dev")):
            subprocess.run(["mount", "-o", "remount,bind,ro", point], stderr=subprocess.DEVNULL)
    assert not os.access("/var", os.W_OK)


def main(unit, root):
    lines = unit.read_text().partition("[Service]")[2].partition("[Install]")[0].splitlines()
    pairs = [line.split("=", 1) for line in lines if line and not line.startswith("#")]
    settings = dict(pairs)
    assert len(settings) == len(pairs)
    take, user = settings.pop, pwd.getpwnam("nobody")

    defaults = root / take("EnvironmentFile").lstrip("-/")
    assigned = [*take("Environment", "").split(), *defaults.read_text().splitlines()]
    environment = dict(line.replace('"', "").split("=", 1) for line in assigned)
    _, *words = shlex.split(Template(take("ExecStart")).substitute(environment))
    arguments = [f"{root}{word}" if word.startswith(("/etc/", "/var/")) else word for word in words]
    states = [root / "var/lib" / name for name in take("StateDirectory").split()]
    for state in states:
        state.mkdir(parents=True, exist_ok=True)
    if "XDG_STATE_HOME" in environment:
        environment["XDG_STATE_HOME"] = f"{root}{environment['XDG_STATE_HOME']}"
    subprocess.run(["chown", "-R", str(user.pw_uid), root], check=True)
    filters = take("SystemCallFilter"), take("RestrictAddressFamilies")

    assert [take(name) for name in ("PrivateTmp", "ProtectHome")] == ["yes"] * 2
    program = sys.prefix, sys.base_prefix, Path(wakemap.__file__).parents[1]
    devices = [f"/dev/{name}" for name in DEVICES]
    if take("PrivateDevices", "no") != "yes":  # A pseudo-terminal stands for a serial port.
        assert (take("DevicePolicy"), take("DeviceAllow")) == ("closed", "char-tty* r")
        devices.append("/dev/pts")
    groups = [grp.getgrnam(name).gr_gid for name in take("SupplementaryGroups", "").split()]
    hide(["/tmp", "/var/tmp", "/home", "/root", "/dev"], {*program, *devices, root, *states})
    assert take("ProtectSystem") == "strict"
    protect_system({"/tmp", "/var/tmp", *map(str, states)})
    os.umask(int(take("UMask"), 8))
    resource.setrlimit(resource.RLIMIT_CORE, [int(take("LimitCORE"))] * 2)
    assert take("User") != "root" and not take("CapabilityBoundingSet")
    assert take("NoNewPrivileges") == "yes"
    assert settings.keys() <= NO_RESTRICTION, settings

    os.chdir("/")
    os.setgroups(groups)
    os.setgid(user.pw_gid)
    os.setuid(user.pw_uid)
    restrict(*filters)
    command = [sys.executable, "-m", "wakemap", *arguments]
    os.execve(sys.executable, command, environment | {"HOME": str(root / "var/lib/wakemap")})


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
