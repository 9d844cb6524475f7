import pytest
from ordered_traffic import watched_batches

from wakemap import model


@pytest.fixture(scope="session")
def lanes():
    *_, body = map(model.Learner().fold, watched_batches())
    return model.Fuser().fuse({"craft-0000": body}).during("all")


@pytest.fixture(scope="session")
def empty():
    return model.Fuser().fuse({})
