"""A ledger reads back what was put, whether it wrote wholes or only the batches between them."""

from random import Random

from wakemap.lab.dst import toy
from wakemap.lab.dst.hosts import read_ledger
from wakemap.replication.effects import Effects
from wakemap.replication.saving import history
from wakemap.replication.saving.ledger import Ledger
from wakemap.replication.state.registers import Summary, Term

STREAM = 7 << 16


def test_every_boot_finds_the_last_summaries_and_the_records_stay_few(monkeypatch):
    monkeypatch.setattr(history, "MOST_RUNS", 50)
    random, disk, wholes = Random(1), {}, 0
    summary, ledger = Summary.empty(STREAM, Term(0, (1, 2, 3), (1, 2, 3))), None
    for call in range(400):
        if ledger is None or random.random() < 0.05:
            ledger = Ledger(disk, io := Effects(0.0, random), toy.CODEC)
        before = summary
        if random.random() < 0.01:
            summary = summary.in_term(Term(call + 1, (1, 2, 4), (1, 2, 3)), same_writer=True)
        else:
            base = summary.settle() if summary.n and random.random() < 0.1 else summary
            summary = base.advanced(
                random.choice((1, 2)), *toy.fold_both(base.body, base.exact, call)
            )
        ledger.put_own(summary)
        ledger.put_floor(summary)
        ledger.put_kept(STREAM, summary.epoch, summary)
        records = io.take_commit()
        io.committed()
        wholes += f"own/{STREAM}" in records
        disk = {key: value for key, value in (disk | records).items() if value}
        found = read_ledger(disk)
        assert found.own == found.floors == {STREAM: summary}
        assert found.kept == {STREAM: (summary.epoch, summary)}
        if call and before.epoch == summary.epoch:
            assert found.published[STREAM].version == before.version
        runs = sum(key.startswith("runs/") for key in disk)
        assert runs <= 3
        assert len(disk) - runs <= 3 * 33
    assert wholes < 25
