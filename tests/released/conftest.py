import pytest


@pytest.fixture(autouse=True)
def own_machine(tmp_path_factory, monkeypatch):
    """Copies of one fleet would share what its craft keep outside their folders."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
