"""Makes this machine one craft or station, from the archive that `packing` wrote.

Nothing that it sets up depends on the machine's host name. Cards from one image share that, and a
network may change it.
"""

import os
import shlex
import shutil
import subprocess
import sysconfig
import tarfile
from collections.abc import Mapping
from importlib import resources
from pathlib import Path, PurePosixPath
from tempfile import TemporaryDirectory

from wakemap.credentials import API_PORT, BUNDLE_FILE, Bundle, make_private_folder, write_private
from wakemap.errors import WakemapError
from wakemap.node.storage import backups

_BUNDLE, _DATA, _BACKLOG = "etc/wakemap", "var/lib/wakemap", "var/lib/wakemap-feed"
_UNITS = "etc/systemd/system"
_HIDDEN = "/home", "/root", "/tmp", "/var/tmp"
"""From the services."""
_Files = dict[str, bytes]


def is_in_sight(path: Path) -> bool:
    """Of a service, which starts in the root folder."""
    return path.is_absolute() and not any(map(path.is_relative_to, _HIDDEN))


class Machine:
    def __init__(self, root: Path | None) -> None:
        """A `root` is that of a card which is mounted here, so nothing is started."""
        self.root, self._is_live = (root or Path("/")).resolve(), root is None
        self._program = Path(sysconfig.get_path("scripts")) / "wakemap"
        if os.geteuid() or not all(map(shutil.which, ("systemctl", "systemd-sysusers"))):
            raise WakemapError("installing takes root, and systemd")
        if self._is_live and not Path("/run/systemd/system").exists():
            raise WakemapError("systemd does not run here; in a container, run `wakemap node`")
        if self._is_live and not is_in_sight(self._program):
            raise WakemapError(f"a service cannot see {self._program}; put it in /opt/wakemap")

    def installed(self) -> Bundle | None:
        folder = self.root / _BUNDLE
        return Bundle.load(folder) if (folder / BUNDLE_FILE).exists() else None

    def take(
        self, archive: Path, bundle: Bundle, files: Mapping[str, _Files], backup: Path | None
    ) -> None:
        """A craft that has been here keeps its data. The archive goes, lest it be used twice."""
        before = self.installed()
        is_known = before is not None and (before.fleet, before.craft) == (
            bundle.fleet,
            bundle.craft,
        )
        folders = [self.root / its for its in (_BUNDLE, _DATA, _BACKLOG)]
        names = {path.name for folder in folders for path in folder.glob("*")} - {"lost+found"}
        if names and not is_known:
            raise WakemapError(
                f"this machine has the files of {name_of(before) if before else 'some craft'}. If"
                " its card is a clone, or that craft is retired, stop its services, and delete"
                f" {', '.join(map(str, folders))}"
            )
        if not os.access(archive.parent, os.W_OK):
            raise WakemapError(f"{archive} cannot be deleted after use; move it to this machine")
        for folder in folders[:2]:
            folder.parent.mkdir(0o755, parents=True, exist_ok=True)
        if backup:
            backups.restore(backup, bundle, folders[1])
        _write(folders[1], {} if backup or is_known else files["data"])
        _write(folders[0], files["bundles"])
        archive.unlink()

    def has_services(self) -> bool:
        """They come last, so an installation that failed has none."""
        return (self.root / _UNITS / "wakemap.service").exists()

    def file_of(self, service: str) -> Path:
        return self.root / "etc/default" / service

    def _lines(self, service: str) -> list[str]:
        path = self.file_of(service)
        return path.read_text().replace("\\\n", "").splitlines() if path.exists() else []

    def words(self, service: str, name: str) -> list[str]:
        """Of a setting, as systemd splits it. Raises ValueError for an open quote."""
        pairs = (line.partition("=") for line in self._lines(service))
        value = {key.strip(): text for key, _, text in pairs}.get(name, "")
        return shlex.split(" ".join(shlex.split(value)))

    def configure(self, service: str, **settings: str | None) -> None:
        """None takes one away. Any others in its file stay."""
        (path := self.file_of(service)).parent.mkdir(0o755, exist_ok=True)
        lines = [it for it in self._lines(service) if it.partition("=")[0].strip() not in settings]
        lines += (f'{name}="{value}"' for name, value in settings.items() if value is not None)
        write_private(path, "".join(f"{line}\n" for line in lines).encode(), 0o644)

    def start(self, bundle: Bundle, with_feeder: bool) -> None:
        root, name = f"--root={self.root}", name_of(bundle)
        _run("systemd-sysusers", root, "--inline", f"u wakemap - wakemap /{_DATA}")
        owned = "".join(f"Z /{folder} - wakemap wakemap\n" for folder in (_BUNDLE, _DATA))
        _run("systemd-tmpfiles", root, "--create", "-", given=owned)
        api = f"https://{name}.craft.localhost" if bundle.host else "http://127.0.0.1"
        words = {"PROGRAM": self._program, "NAME": name, "API": f"{api}:{API_PORT}"}
        (units := self.root / _UNITS).mkdir(0o755, parents=True, exist_ok=True)
        for unit in (resources.files("wakemap.admin") / "units").iterdir():
            write_private(units / unit.name, _filled(unit.read_text(), words).encode(), 0o644)
        wanted = ["wakemap", *["wakemap-feed"] * with_feeder]
        _run("systemctl", root, "disable", "wakemap-feed")
        _run("systemctl", root, "enable", *wanted)
        os.sync()  # A drone may lose its power next.
        if self._is_live:
            _run("systemctl", "daemon-reload")
            _run("systemctl", "stop", "wakemap-feed")
            _run("systemctl", "restart", *wanted)


def name_of(bundle: Bundle) -> str:
    return bundle.open_roster(bundle.roster).name(bundle.craft)


def unpack(archive: Path) -> tuple[Bundle, dict[str, _Files]]:
    """With the files of `bundles` and of `data`, by their bare names."""
    files: dict[str, _Files] = {"bundles": {}, "data": {}}
    try:
        with tarfile.open(archive) as opened:
            for member in opened:
                name = PurePosixPath(member.name).name
                if member.isfile() and (content := opened.extractfile(member)):
                    kind = "data" if member.name.startswith("data/") else "bundles"
                    if name in files[kind]:
                        raise tarfile.TarError("it has several craft")
                    files[kind][name] = content.read()
        if not {BUNDLE_FILE, "ca.pem"} <= files["bundles"].keys():
            raise tarfile.TarError("it lacks the bundle, or its end")
    except (tarfile.TarError, EOFError) as error:
        why = str(error).partition("\n")[0].rstrip(":")
        raise WakemapError(f"{archive} is not a whole archive of `wakemap pack`: {why}") from error
    with TemporaryDirectory() as scratch:
        _write(Path(scratch), files["bundles"])
        (bundle := Bundle.load(Path(scratch))).check()
    return bundle, files


def _write(folder: Path, files: _Files) -> None:
    make_private_folder(folder)
    for name, content in files.items():
        write_private(folder / name, content)


def _filled(text: str, words: Mapping[str, object]) -> str:
    for word, value in words.items():
        text = text.replace(f"@{word}@", str(value))
    return text


def _run(*command: str, given: str = "") -> None:
    done = subprocess.run(command, input=given, capture_output=True, text=True)
    if done.returncode:
        raise WakemapError(
            f"`{' '.join(command)}` failed: {done.stderr.strip()}. The craft's files are in place,"
            " so finish with `wakemap install` alone"
        )
