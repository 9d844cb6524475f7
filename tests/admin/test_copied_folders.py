"""The fleet's folder knows whether it is a copy."""

import errno
import shutil
import subprocess
import tarfile

import pytest
from admin.commands import run

from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.errors import WakemapError


@pytest.fixture
def folder(tmp_path):
    return Authority.create(tmp_path / "fleet", 6, Area()).folder


def is_taken_for_a_copy(folder):
    (authority := Authority(folder)).note_silent(frozenset({0, 1, 2}))
    try:
        authority.add(None, None)
    except WakemapError as error:
        return "restored copy" in str(error)
    return False


def packs_as_restored(folder, name):
    archive = folder.parent / "craft.tar"
    assert run("pack", folder, name, archive).exit_code == 0
    with tarfile.open(archive) as files:
        archive.unlink()
        assert f"data/{name}/ledger.db" in files.getnames()
        return f"data/{name}/restored" in files.getnames()


def test_a_change_of_modes_makes_no_copy(folder):
    subprocess.run(["chmod", "-R", "go-rwx", folder], check=True)
    assert not is_taken_for_a_copy(folder)


@pytest.mark.parametrize("saves", [1, 2])
def test_a_restore_in_place_makes_one_until_it_has_heard_the_fleet(folder, tmp_path, saves):
    backup = shutil.copytree(folder, tmp_path / "backup")
    for _ in range(saves):
        Authority(folder).save()
    shutil.copytree(backup, folder, dirs_exist_ok=True)
    Authority(folder).save()
    assert is_taken_for_a_copy(folder)
    (authority := Authority(folder)).note_silent(frozenset())
    authority.save()
    assert not is_taken_for_a_copy(folder)


def test_a_save_that_is_cut_short_makes_no_copy(folder, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr("wakemap.admin.authority.write_json", full)
    assert run("keys", folder).exit_code == 1
    assert not is_taken_for_a_copy(folder)


def test_a_copy_packs_as_restored_what_the_original_may_have_packed(folder, tmp_path):
    assert not packs_as_restored(folder, "craft-000")
    copy = shutil.copytree(folder, tmp_path / "copy")
    assert run("add", copy, "--name", "later").exit_code == 0
    assert packs_as_restored(copy, "craft-001")
    assert not packs_as_restored(copy, "later")


def test_a_fleet_may_be_copied_before_its_first_craft_is_packed(folder, tmp_path):
    copy = shutil.copytree(folder, tmp_path / "copy")
    assert not packs_as_restored(copy, "craft-000") and not packs_as_restored(copy, "craft-001")


@pytest.mark.long
def test_a_copy_from_before_any_packing_is_doubted_once_a_craft_answers(make_fleet, tmp_path):
    copy = shutil.copytree(make_fleet(3).folder, tmp_path / "copy")
    assert packs_as_restored(copy, "craft-001")
