import os
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

import durations
import pytest
from sizes import FULL

from wakemap.cli import use_one_blas_thread

use_one_blas_thread()

from wakemap.lab.launcher import LocalFleet  # noqa: E402
from wakemap.lab.network import PrivateNetwork  # noqa: E402

CASES_IN_A_GROUP = 20
MAY_SKIP_IN_CI = "are not here", "set WAKEMAP_STARVED"
"""For lack of data from outside the project, and the one test that needs the machine to itself."""
UNTIMED_LONG_S = 10
LOGS_SHOWN, LINES_SHOWN = 8, 15
BEGAN_S, FOLDERS = pytest.StashKey[float](), pytest.StashKey[list[Path]]()


def pytest_addoption(parser):
    parser.addoption("--results", type=Path, help="Write each test's outcome and times here.")


def pytest_configure(config):
    if (path := config.getoption("results")) and not hasattr(config, "workerinput"):
        config.pluginmanager.register(durations.Results(path))
    os.environ["XDG_STATE_HOME"] = (state := TemporaryDirectory(prefix="wakemap-state-")).name
    config.add_cleanup(state.cleanup)
    # Two runs' copies of a released fleet would find each other at their old addresses, and merge.
    if os.geteuid() == 0:
        PrivateNetwork.enter()


def pytest_xdist_auto_num_workers():
    """A long test's fleet needs two or three cores, or it falls behind. Others mostly wait."""
    cores = len(os.sched_getaffinity(0))
    return max(3 * cores // 8, 1) if FULL else max(cores // 4, min(cores, 2))


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """A file's tests share a worker, for their fixtures. A test of many cases is dealt out."""
    cases, groups, group_s, stored_s = Counter(), {}, Counter(), durations.stored_s()
    for item in items:
        groups[item], untimed_s = item.nodeid, UNTIMED_LONG_S
        if not item.get_closest_marker("long"):
            file = f"{item.path.parent.name}.{item.path.stem}"
            part = cases[file, item.originalname] // CASES_IN_A_GROUP
            cases[file, item.originalname] += 1
            groups[item], untimed_s = f"{file}.{part}", 1
            item.add_marker(pytest.mark.xdist_group(groups[item]))
        elif not FULL:
            item.add_marker(pytest.mark.skip(reason="long; set CI=true"))
        group_s[groups[item]] += stored_s.get(item.nodeid, untimed_s)
    items.sort(key=lambda item: (-group_s[groups[item]], groups[item]))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    item.stash[BEGAN_S], item.stash[FOLDERS] = durations.processor_s(), []


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    """With CI=true, a test that lacks a tool or a right fails."""
    report = yield
    if FULL and report.skipped and not hasattr(report, "wasxfail"):
        reason = report.longrepr[2]
        if not reason.endswith(MAY_SKIP_IN_CI):
            report.outcome, report.longrepr = "failed", reason
    if call.when == "teardown":
        report.user_properties += [("processor_s", durations.processor_s() - item.stash[BEGAN_S])]
    if report.failed:
        report.sections += ends_of_logs(item)
    return report


def ends_of_logs(item):
    """Of the craft that a test has run, for a reader who has only the output."""
    given = (getattr(item, "funcargs", None) or {}).values()
    folders = [each.folder if isinstance(each, LocalFleet) else each for each in given]
    folders = [each for each in folders if isinstance(each, Path)] + item.stash[FOLDERS]
    logs = sorted({log for folder in folders for log in folder.glob("**/logs/*.log")})
    return [
        (str(log), "\n".join(log.read_text(errors="replace").splitlines()[-LINES_SHOWN:]))
        for log in logs[:LOGS_SHOWN]
    ]


@pytest.hookimpl(wrapper=True)
def pytest_report_teststatus(report):
    """A failure is named at once, in place of its letter: the summary may be far off."""
    category, letter, word = yield
    return category, f"\nFAILED {report.nodeid}\n" if report.failed else letter, word


@pytest.fixture(scope="session")
def fleet(tmp_path_factory):
    """Five craft that all tests share. Leave them running."""
    with LocalFleet(tmp_path_factory.mktemp("fleet"), 5) as running:
        yield running


@pytest.fixture
def make_fleet(tmp_path_factory, request):
    with ExitStack() as stack:

        def make(craft, area=None, **options):
            request.node.stash[FOLDERS].append(folder := tmp_path_factory.mktemp("fleet"))
            return stack.enter_context(LocalFleet(folder, craft, area, **options))

        yield make
