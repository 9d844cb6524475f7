"""For tests of open bugs, whose one `assert` says what would be right."""

import pytest


def known(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


def require(holds):
    """For a set-up, or a bound on the error. Its failure is not the expected one."""
    if not holds:
        pytest.fail("this is not the known bug")
