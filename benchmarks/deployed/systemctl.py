#!/usr/bin/python3
"""Stands in for systemd on a machine that is only a set of namespaces.

It runs a unit's own command, as its user, with its environment, folders, read-only system, address
families and system calls, and restarts it. It leaves out the rules on devices, and on order.
A unit's log is /var/log/NAME.log, which has a line `ended with STATUS` for each end.
"""

import fcntl
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from system_calls import restrict


class Unit:
    def __init__(self, name):
        text = Path(f"/etc/systemd/system/{name}.service").read_text()
        self.name, self.settings = name, dict(re.findall(r"^(\w+)=(.*)", text, re.MULTILINE))
        self.pid, self.wanted, self.lock = (
            Path(f"/run/{name}.{kind}") for kind in ("pid", "wanted", "lock")
        )

    def start(self):
        self.wanted.touch()
        with open(f"/var/log/{self.name}.log", "a") as log:
            subprocess.Popen([__file__, "supervise", self.name], stdout=log, stderr=log)
        while not self.pid.is_symlink():
            time.sleep(0.01)

    def restart(self):
        self.stop()
        self.start()

    def kill(self, how=signal.SIGKILL):
        while not self.pid.is_symlink():
            time.sleep(0.01)
        os.kill(int(os.readlink(self.pid)), how)

    def stop(self):
        if not self.wanted.exists():
            return
        self.kill(signal.SIGTERM)
        self.wanted.unlink()
        with self.lock.open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)

    def supervise(self):
        with self.lock.open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            while self.wanted.exists():
                process = subprocess.Popen(["unshare", "--mount", "sh", "-ec", self._script()])
                self.pid.symlink_to(str(process.pid))
                status = process.wait()
                self.pid.unlink()
                print("ended with", status, flush=True)
                time.sleep(float(self.settings["RestartSec"]))

    def _script(self):
        unit = self.settings
        user, states = unit["User"], unit["StateDirectory"]
        variables = unit["EnvironmentFile"].lstrip("-")
        return f"""
            for state in {states}; do
                install -d -o {user} -g {user} -m {unit["StateDirectoryMode"]} /var/lib/$state
                mount --bind /var/lib/$state /var/lib/$state
            done
            for place in / /etc /opt /usr/local /var /var/lib /run; do
                mount --rbind $place $place; mount -o remount,bind,ro $place
            done
            for place in /home /root; do mount -t tmpfs -o ro,mode=0 none $place; done
            for place in /tmp /var/tmp; do mount -t tmpfs none $place; done
            cd /; umask {unit["UMask"]}; ulimit -c {unit["LimitCORE"]}
            set -a; HOME=~{user} {unit.get("Environment", "")}
            [ ! -e {variables} ] || . {variables}
            exec setpriv --reuid {user} --regid {user} --init-groups --no-new-privs \
                --bounding-set -all {__file__} confine {self.name} {unit["ExecStart"]}
        """

    def confine(self, *command):
        restrict(self.settings["SystemCallFilter"], self.settings["RestrictAddressFamilies"])
        os.execv(command[0], command)


if __name__ == "__main__":
    verb, *names = sys.argv[1:]
    if verb == "confine":
        Unit(names[0]).confine(*names[1:])
    elif not verb.startswith("--root"):  # That only enables a unit, and no machine here reboots.
        for name in names:
            getattr(Unit(name), verb)()
