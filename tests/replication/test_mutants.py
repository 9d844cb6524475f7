import pytest
from replication.mutants import MUTANTS

from wakemap.lab.dst.checker import Violation


@pytest.mark.long
@pytest.mark.parametrize("rule", MUTANTS)
def test_removing_a_rule_is_caught(rule, monkeypatch):
    mutant = MUTANTS[rule]
    mutant.apply(monkeypatch)
    with pytest.raises((Violation, AssertionError)):
        mutant.run(monkeypatch)
