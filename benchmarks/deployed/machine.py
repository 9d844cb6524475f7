"""A machine made of namespaces: its own network, processes, name, users and system folders."""

import shutil
import subprocess
from pathlib import Path

import click

_OVERLAID = "etc", "opt", "usr/local", "var"
_ENVIRONMENT = {
    "PATH": "/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin",
    "HOME": "/root",
    "LANG": "C.UTF-8",
    "PIP_CONFIG_FILE": "/dev/null",
}


class Machine:
    """It starts as a copy of this computer, plus the disks of `images`, newest first.

    What it writes to its system folders goes into `disk`. Leaving ends all its processes.
    """

    def __init__(self, disk, images=()):
        self.name, self.disk, self.images, self.home = disk.name, disk, images, disk / "root"

    def __enter__(self):
        self.home.mkdir(parents=True)
        script = [f"hostname {self.name}", "ip link set lo up", "mount -t tmpfs none /run"]
        script.append("mkdir -p /run/systemd/system")
        for folder in _OVERLAID:
            upper, work = self.disk / folder, self.disk / "work" / folder
            upper.mkdir(parents=True)
            work.mkdir(parents=True)
            lower = ":".join(str(image / folder) for image in (*self.images, Path("/")))
            layers = f"lowerdir={lower},upperdir={upper},workdir={work}"
            script.append(f"mount -t overlay -o {layers} overlay /{folder}")
        programs = self.disk / "usr/local/bin"
        programs.mkdir()
        shutil.copy(Path(__file__).with_name("systemctl.py"), programs / "systemctl")
        shutil.copy(Path(__file__).parents[2] / "tests/admin/system_calls.py", programs)
        (self.disk / "data").mkdir()  # A craft tells a copy by its inodes, so these are real ones.
        script += [f"mount --bind {self.disk}/data /var/lib", f"mount --bind {self.home} /root"]
        spaces = "--net", "--mount", "--uts", "--pid", "--mount-proc", "--kill-child"
        self.holder = subprocess.Popen(
            ["unshare", *spaces, "sh", "-ec", "\n".join([*script, "echo", "exec cat"])],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=_ENVIRONMENT,
        )
        if not self.holder.stdout.readline():
            raise click.ClickException("a machine needs root, namespaces and overlayfs")
        return self

    def __exit__(self, *_):
        self.holder.communicate()

    def begin(self, script):
        pid = self.holder.pid
        enter = "nsenter", f"--target={pid}", "-n", "-m", "-u"
        command = *enter, f"--pid=/proc/{pid}/ns/pid_for_children", "bash", "-ec", f"cd\n{script}"
        with (self.disk / "stderr").open("a") as stderr:
            return subprocess.Popen(
                command,
                env=_ENVIRONMENT,
                text=True,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=stderr,
            )

    def finish(self, process):
        said = process.communicate(timeout=900)[0]
        if process.returncode:
            errors = (self.disk / "stderr").read_text()[-2000:]
            raise click.ClickException(f"at {self.name}: {process.args[-1]}\n{said}{errors}")
        return said

    def run(self, script):
        return self.finish(self.begin(script))

    def log(self, unit):
        return (self.disk / f"var/log/{unit}.log").read_text()


def connect(hub, others):
    """One network, on which every machine knows the others by name."""
    addresses = {machine: f"10.7.0.{k}" for k, machine in enumerate([hub, *others], 1)}
    hub.run("ip link add lan type bridge")
    for machine in others:
        ends = f"{machine.name} netns {hub.holder.pid}", f"lan netns {machine.holder.pid}"
        command = "ip link add {} type veth peer name {}".format(*ends)
        subprocess.run(command.split(), check=True, env=_ENVIRONMENT)
        hub.run(f"ip link set {machine.name} master lan up")
    hosts = "".join(f"{address} {machine.name}\n" for machine, address in addresses.items())
    for machine, address in addresses.items():
        machine.run(f"ip address add {address}/24 dev lan; ip link set lan up")
        machine.run(f"echo '127.0.0.1 localhost\n{hosts}' > /etc/hosts")
